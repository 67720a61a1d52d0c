# The store's leader and then a follower are paused while participants make changes.
name: paused-store-members
duration: 16s
media:
  audio: {kbps: 8, packets_per_second: 10}
  video: {kbps: 20, fps: 5}
rooms:
  - {name: seminar, count: 3, size: 4, node: 0, join_over: 200ms, publish: {audio: 1, video: 0.5}, changes_per_minute: 60}
  - {name: steady, size: 2, node: 0, join_over: 200ms, publish: {audio: 1, video: 1}, network: {rtt: 80ms}}
events:
  - {at: 1s, action: pause_store_member, member: leader, for: 3s}
  # If member 0 is the leader, its first pause causes an election. It is a follower in the second.
  - {at: 6s, action: pause_store_member, member: 0, for: 4s}
  - {at: 12s, action: pause_store_member, member: 0, for: 3s}
