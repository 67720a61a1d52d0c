# A room of 52 has more open microphones than a client receives. Its selections change, and then its owner crashes.
# The others only listen, or the first 50 joins would saturate two cores.
name: large-room
duration: 6s
media:
  audio: {kbps: 8, packets_per_second: 5}
rooms:
  - {name: lecture, size: 52, node: 0, join_over: 3s, publish: {audio: 0.35}, muted_audio: 0.15, network: {rtt: 40ms}}
events:
  - {at: 500ms, action: change_burst, fraction: 0.2, changes: 1, over: 1s}
  - {at: 4s, action: kill_node, node: busiest}
