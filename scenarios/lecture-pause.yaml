# 249 people with microphones, and the run's observer, join one room within 10 s. Three speak, and about one a second unmutes
# for 3 s. Their node is then paused. Needs 8 cores.
name: lecture-pause
duration: 30s
cluster: {nodes: 3, store_members: 3}
media: {video: {kbps: 150, fps: 15}}
rooms:
  - {name: lecture, size: 249, node: 0, start_at: 0s, join_over: 10s, publish: {audio: 1, video: 0.01}, muted_audio: 0.99,
     changes_per_minute: 0.5, undo_changes_after: 3s, network: {rtt: 60ms, jitter: 10ms}}
events:
  - {at: 22s, action: pause_node, node: 0, for: 3s}
