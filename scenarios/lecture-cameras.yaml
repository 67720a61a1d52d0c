# 249 people with microphones, and the run's observer, join one room within 10 s. All have cameras, and three speak.
# Their node is then killed. Needs 12 cores.
name: lecture-cameras
duration: 30s
cluster: {nodes: 3, store_members: 3}
media: {video: {kbps: 150, fps: 15}}
rooms:
  - {name: lecture, size: 249, node: 0, start_at: 0s, join_over: 10s, publish: {audio: 1, video: 1}, muted_audio: 0.99,
     network: {rtt: 60ms, jitter: 10ms}}
events:
  - {at: 22s, action: kill_node, node: 0}
