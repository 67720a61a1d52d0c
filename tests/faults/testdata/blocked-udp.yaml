# The owner is killed while some clients can use only TCP.
name: blocked-udp
duration: 16s
media:
  audio: {kbps: 8, packets_per_second: 10}
  video: {kbps: 20, fps: 5}
rooms:
  - &pair {name: switching, size: 2, node: 0, join_over: 200ms, publish: {audio: 1, video: 1}, network: {rtt: 40ms}}
  - {<<: *pair, name: blocked, network: {rtt: 40ms, udp_blocked: true}}
  - {<<: *pair, name: blocked-changes, network: {udp_blocked: true}, changes_per_minute: 60}
events:
  - {at: 1s, action: switch_network, rooms: switching, fraction: 0.5, udp_blocked: true}
  - {at: 6s, action: kill_node, node: busiest}
  - {at: 14s, action: switch_network, rooms: switching, fraction: 1, udp_blocked: false}
