# A paused owner resumes without knowing that its rooms have moved, and the store refuses its commits.
name: stale-writes
duration: 6s
media:
  audio: {kbps: 8, packets_per_second: 10}
  video: {kbps: 20, fps: 5}
rooms:
  - {name: seminar, count: 3, size: 4, node: 0, join_over: 200ms, publish: {audio: 1, video: 0.5}, changes_per_minute: 60}
  - {name: steady, size: 2, node: 0, join_over: 200ms, publish: {audio: 1, video: 1}, network: {rtt: 80ms}}
events:
  # The first commits time out in the pause. Their retries reach the store after 1 s, which is half of their timeout.
  - {at: 1s, action: partition_node, node: 0, for: 3500ms, from: [store]}
  - {at: 1020ms, action: change_burst, rooms: seminar, fraction: 1, changes: 2, over: 400ms}
  - {at: 1500ms, action: pause_node, node: 0, for: 2s}
  - {at: 1500ms, action: partition_node, node: 0, for: 4s, from: [clients, peers]}
