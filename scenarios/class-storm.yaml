# Everyone in a 40-person class changes tracks at once, at 80 ms RTT. Fits on 2 cores.
name: class-storm
duration: 20s
cluster: {nodes: 1, store_members: 3}
media:
  audio: {kbps: 16, packets_per_second: 20}
  video: {kbps: 40, fps: 5}
  screen: {kbps: 40, fps: 5}
rooms:
  - name: class
    size: 40
    publish: {audio: 1, video: 0.6, screen: 0.05}
    muted_audio: 0.7
    network: {rtt: 80ms}
events:
  - {at: 1s, action: change_burst, fraction: 1, changes: 5}
  - {at: 7s, action: change_burst, fraction: 1, changes: 5, over: 200ms}
  - {at: 13s, action: change_burst, fraction: 1, changes: 5, over: 1s}
