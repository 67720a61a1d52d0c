# One of two nodes is a quorum, so the owner keeps forwarding and never learns of the takeover. No client has a standby link.
name: stale-owner-with-quorum
duration: 14s
cluster: {nodes: 2}
media:
  audio: {kbps: 8, packets_per_second: 10}
rooms:
  - {name: seminar, size: 3, node: 0, standby: false, join_over: 200ms, publish: {audio: 1}, changes_per_minute: 60}
events:
  - {at: 1s, action: partition_node, node: busiest, for: 12s, from: [store, peers]}
