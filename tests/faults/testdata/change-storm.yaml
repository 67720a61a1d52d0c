# Everyone in a 40-person class changes tracks at once. The RTT makes offers cross.
name: change-storm
duration: 8s
media:
  audio: {kbps: 8, packets_per_second: 10}
  video: {kbps: 20, fps: 5}
cluster: {nodes: 1, store_members: 3}
rooms:
  - {name: class, size: 40, publish: {audio: 1, video: 0.25}, muted_audio: 0.9, network: {rtt: 80ms}}
events:
  - {at: 1s, action: change_burst, fraction: 1, changes: 5}
  - {at: 5s, action: change_burst, fraction: 1, changes: 5, over: 500ms}
