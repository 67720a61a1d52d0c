# node-0 is stopped for 350 ms of every 400 ms.
name: slow-node-350-50
duration: 30s
cluster: {nodes: 3, store_members: 3}
media: {video: {kbps: 150, fps: 15}}
rooms:
  - {name: slow-5, count: 6, size: 5, node: 0, join_over: 4s, publish: {audio: 1, video: 0.6}, muted_audio: 0.7, changes_per_minute: 4, network: {rtt: 60ms, jitter: 10ms}}
  - {name: slow-12, count: 3, size: 12, node: 0, join_over: 4s, publish: {audio: 1, video: 0.6}, muted_audio: 0.7, changes_per_minute: 4, network: {rtt: 60ms, jitter: 10ms}}
  - {name: slow-40, count: 1, size: 40, node: 0, join_over: 4s, publish: {audio: 1, video: 0.6}, muted_audio: 0.7, changes_per_minute: 4, network: {rtt: 60ms, jitter: 10ms}}
  - {name: healthy1, count: 3, size: 5, node: 1, publish: {audio: 1, video: 0.6}, network: {rtt: 60ms, jitter: 10ms}}
  - {name: healthy2, count: 3, size: 5, node: 2, publish: {audio: 1, video: 0.6}, network: {rtt: 60ms, jitter: 10ms}}
  - {name: late, count: 9, size: 5, publish: {audio: 1, video: 0.6}, network: {rtt: 60ms, jitter: 10ms}, start_at: 12s}
events:
  - {at: 1s, action: pause_node, node: 0, for: 28s, cycle: {stop: 350ms, run: 50ms}}
