# 249 people with microphones, and the run's observer, join one room within 10 s. Then all change theirs within 1 s:
# half of them unmute, and the others unpublish. Needs 12 cores.
name: lecture-unmute
duration: 22s
cluster: {nodes: 3, store_members: 3}
media: {video: {kbps: 150, fps: 15}}
rooms:
  - {name: lecture, size: 249, node: 0, start_at: 0s, join_over: 10s, publish: {audio: 1}, muted_audio: 0.99, network: {rtt: 60ms, jitter: 10ms}}
events:
  - {at: 15s, action: change_burst, fraction: 1, changes: 1, over: 1s}
