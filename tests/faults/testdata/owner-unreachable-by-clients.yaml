# The owner reaches the store and its peers, but no client reaches it.
name: owner-unreachable-by-clients
duration: 14s
media:
  audio: {kbps: 8, packets_per_second: 10}
  video: {kbps: 20, fps: 5}
rooms:
  - {name: seminar, count: 3, size: 4, node: 0, join_over: 200ms, publish: {audio: 1, video: 0.5}, changes_per_minute: 60}
  - {name: steady, size: 2, node: 0, join_over: 200ms, publish: {audio: 1, video: 1}, network: {rtt: 80ms}}
events:
  - {at: 1s, action: partition_node, node: busiest, for: 12s, from: [clients]}
