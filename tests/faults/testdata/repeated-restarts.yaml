# The busiest node is restarted and killed in turn while participants make changes.
name: repeated-restarts
duration: 42s
media:
  audio: {kbps: 8, packets_per_second: 10}
  video: {kbps: 20, fps: 5}
rooms:
  - &steady {name: steady, count: 3, size: 3, join_over: 200ms, publish: {audio: 1, video: 1}}
  - {<<: *steady, name: seminar, size: 5, changes_per_minute: 20, network: {rtt: 40ms}}
events:
  # The interval exceeds the 5 s after which the checker reports a stream that does not deliver.
  # With a shorter one, the next restart could repair such a stream unnoticed.
  - {at: 0s, action: restart_node, node: busiest}
  - {at: 7s, action: kill_node, node: busiest, restart_after: 0s}
  - {at: 14s, action: restart_node, node: busiest}
  - {at: 21s, action: kill_node, node: busiest, restart_after: 1s}
  - {at: 28s, action: restart_node, node: busiest}
  - {at: 35s, action: kill_node, node: busiest, restart_after: 3s}
