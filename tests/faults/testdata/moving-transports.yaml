# Transports move in a restart, get a new standby, and move again in a crash. Rooms that are negotiating use their second links.
name: moving-transports
duration: 10s
cluster: {moving_transport: true}
media:
  audio: {kbps: 8, packets_per_second: 10}
  video: {kbps: 20, fps: 5}
rooms:
  - {name: seminar, count: 2, size: 4, node: 0, join_over: 200ms, publish: {audio: 1, video: 0.5}, changes_per_minute: 60}
  - {name: steady, count: 3, size: 2, node: 0, join_over: 200ms, publish: {audio: 1, video: 1}, network: {rtt: 80ms}}
events:
  - {at: 2s, action: restart_node, node: busiest}
  - {at: 7s, action: kill_node, node: busiest}
