# Three nodes with 2 cores each with 720p cameras, below the admission limit. One is killed.
name: two-core-hd-crash
duration: 25s
cluster: {nodes: 3, store_members: 3, node_cores: 2}
media: {video: {kbps: 1500, fps: 30}}
rooms:
  - {name: n0-2, count: 20, size: 2, node: 0, join_over: 4s, publish: {audio: 1, video: 0.6}, muted_audio: 0.7, video_subscriptions: 4}
  - {name: n0-5, count: 13, size: 5, node: 0, join_over: 4s, publish: {audio: 1, video: 0.6}, muted_audio: 0.7, video_subscriptions: 4}
  - {name: n0-12, count: 7, size: 12, node: 0, join_over: 4s, publish: {audio: 1, video: 0.6}, muted_audio: 0.7, video_subscriptions: 4}
  - {name: n0-40, count: 2, size: 40, node: 0, join_over: 4s, publish: {audio: 1, video: 0.6}, muted_audio: 0.7, video_subscriptions: 4}
  - {name: n1-2, count: 20, size: 2, node: 1, join_over: 4s, publish: {audio: 1, video: 0.6}, muted_audio: 0.7, video_subscriptions: 4}
  - {name: n1-5, count: 13, size: 5, node: 1, join_over: 4s, publish: {audio: 1, video: 0.6}, muted_audio: 0.7, video_subscriptions: 4}
  - {name: n1-12, count: 7, size: 12, node: 1, join_over: 4s, publish: {audio: 1, video: 0.6}, muted_audio: 0.7, video_subscriptions: 4}
  - {name: n1-40, count: 2, size: 40, node: 1, join_over: 4s, publish: {audio: 1, video: 0.6}, muted_audio: 0.7, video_subscriptions: 4}
  - {name: n2-2, count: 20, size: 2, node: 2, join_over: 4s, publish: {audio: 1, video: 0.6}, muted_audio: 0.7, video_subscriptions: 4}
  - {name: n2-5, count: 13, size: 5, node: 2, join_over: 4s, publish: {audio: 1, video: 0.6}, muted_audio: 0.7, video_subscriptions: 4}
  - {name: n2-12, count: 7, size: 12, node: 2, join_over: 4s, publish: {audio: 1, video: 0.6}, muted_audio: 0.7, video_subscriptions: 4}
  - {name: n2-40, count: 2, size: 40, node: 2, join_over: 4s, publish: {audio: 1, video: 0.6}, muted_audio: 0.7, video_subscriptions: 4}
events:
  - {at: 5s, action: kill_node, node: 0}
