# A room of 56 has more open microphones than a client receives. Its selections change, and then its owner crashes.
name: large-room
duration: 6s
media:
  audio: {kbps: 8, packets_per_second: 10}
rooms:
  - {name: lecture, size: 56, node: 0, join_over: 1s, publish: {audio: 1}, muted_audio: 0.75, network: {rtt: 40ms}}
events:
  - {at: 500ms, action: change_burst, fraction: 0.3, changes: 1, over: 1s}
  - {at: 4s, action: kill_node, node: 0}
