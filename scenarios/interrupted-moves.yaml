# A second fault hits each move. Fits on 2 cores.
name: interrupted-moves
duration: 62s
cluster: {nodes: 3, store_members: 3}
media:
  audio: {kbps: 8, packets_per_second: 10}
  video: {kbps: 20, fps: 5}
rooms:
  - &common {name: near, count: 6, size: 3, publish: {audio: 1, video: 0.5}, changes_per_minute: 12}
  - {<<: *common, name: far, network: {rtt: 80ms}}
events:
  # The owner and the standby crash together.
  - {at: 3s, action: kill_node, node: 0, restart_after: 1s}
  - {at: 3s, action: kill_node, node: 1, restart_after: 1s}
  # The target dies in mid-handover.
  - {at: 11s, action: restart_node, node: 2}
  - {at: 11150ms, action: kill_node, node: 0, restart_after: 2s}
  # The target pauses in mid-handover.
  - {at: 19s, action: restart_node, node: 1}
  - {at: 19150ms, action: pause_node, node: 2, for: 3s}
  # The standby is draining when the owner crashes.
  - {at: 27s, action: restart_node, node: 1}
  - {at: 27020ms, action: kill_node, node: 0, restart_after: 2s}
  # Clients are away, or switch networks, in mid-handover.
  - {at: 34500ms, action: disconnect_clients, rooms: near, fraction: 0.3, for: 2s}
  - {at: 35s, action: restart_node, node: busiest}
  - {at: 35s, action: switch_network, rooms: far, fraction: 0.5, gap: 100ms, over: 1s}
  # The store's leader fails at the moment of a handover, and of a crash.
  - {at: 44s, action: restart_node, node: busiest}
  - {at: 44s, action: kill_store_member, member: leader, restart_after: 2s}
  - {at: 54s, action: kill_node, node: busiest, restart_after: 2s}
  - {at: 54s, action: pause_store_member, member: leader, for: 2s}
