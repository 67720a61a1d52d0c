# About 12 changes per second at 300 ms RTT, so the server always has an offer to send.
name: continuous-renegotiation
duration: 12s
media:
  audio: {kbps: 8, packets_per_second: 10}
  video: {kbps: 20, fps: 5}
cluster: {nodes: 1, store_members: 3}
rooms:
  - {name: seminar, size: 8, join_over: 200ms, publish: {audio: 1, video: 1}, changes_per_minute: 90, network: {rtt: 300ms}}
