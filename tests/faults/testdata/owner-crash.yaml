# The owner of every room is killed during a burst of changes.
name: owner-crash
duration: 8s
media:
  audio: {kbps: 8, packets_per_second: 10}
  video: {kbps: 20, fps: 5}
rooms:
  - {name: seminar, count: 3, size: 4, node: 0, join_over: 200ms, publish: {audio: 1, video: 0.5}, changes_per_minute: 60}
  - {name: steady, size: 2, node: 0, join_over: 200ms, publish: {audio: 1, video: 1}, network: {rtt: 80ms}}
events:
  - {at: 800ms, action: change_burst, rooms: seminar, fraction: 1, changes: 2, over: 400ms}
  - {at: 1s, action: kill_node, node: busiest}
