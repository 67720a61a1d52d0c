# Rooms with simulcast cameras move by a planned restart and then by a crash.
name: simulcast-moves
duration: 13s
media:
  audio: {kbps: 8, packets_per_second: 10}
  video: {kbps: 100, fps: 5, layers: 3}
rooms:
  - {name: lesson, size: 3, node: 0, join_over: 200ms, publish: {audio: 1, video: 1}, pin_first: true, max_height: 180, networks: [{}, {rtt: 80ms}]}
  - {name: changes, size: 2, node: 0, join_over: 200ms, publish: {audio: 1}, changes_per_minute: 60}
events:
  - {at: 3s, action: restart_node, node: busiest}
  - {at: 10s, action: kill_node, node: busiest}
