# One participant is offline beyond the resume window, and the owner crashes in that time.
name: session-expiry
duration: 50s
media:
  audio: {kbps: 8, packets_per_second: 10}
  video: {kbps: 20, fps: 5}
rooms:
  - {name: seminar, size: 4, node: 0, join_over: 200ms, publish: {audio: 1, video: 1}, changes_per_minute: 10}
events:
  - {at: 1s, action: disconnect_clients, fraction: 0.25, for: 48s}
  - {at: 8s, action: kill_node, node: busiest}
