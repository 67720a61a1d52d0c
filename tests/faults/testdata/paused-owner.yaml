# The owner of every room is paused beyond its lease and resumes with commits pending.
name: paused-owner
duration: 10s
media:
  audio: {kbps: 8, packets_per_second: 10}
  video: {kbps: 20, fps: 5}
rooms:
  - {name: seminar, count: 3, size: 4, node: 0, join_over: 200ms, publish: {audio: 1, video: 0.5}, changes_per_minute: 60}
  - {name: steady, size: 2, node: 0, join_over: 200ms, publish: {audio: 1, video: 1}, network: {rtt: 80ms}}
events:
  # The partition delays the owner's last commits until the rooms have moved, so they are stale.
  - {at: 1s, action: partition_node, node: busiest, for: 7s, from: [store]}
  - {at: 1020ms, action: change_burst, rooms: seminar, fraction: 1, changes: 2, over: 400ms}
  - {at: 1300ms, action: pause_node, node: busiest, for: 7s}
