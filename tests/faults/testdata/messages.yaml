# Public, private and lossy messages, reads of the history and changes of attributes, through a fault of each kind.
name: messages
duration: 15s
media:
  audio: {kbps: 8, packets_per_second: 10}
rooms:
  - name: seminar
    count: 2
    size: 4
    node: 0
    join_over: 200ms
    publish: {audio: 0.5}
    changes_per_minute: 10
    messages: {durable_per_minute: 180, lossy_per_minute: 180, attribute_changes_per_minute: 90, private: 0.3, bytes: 600}
    network: {rtt: 40ms}
  - {name: drop-in, size: 4, node: 0, start_at: 0s, join_over: 6s, end_at: 8s, messages: {durable_per_minute: 180, private: 0.3, bytes: 600}}
events:
  - {at: 1s, action: kill_node, node: 0, restart_after: 500ms}
  - {at: 4s, action: disconnect_clients, rooms: seminar, fraction: 0.3, for: 4s}
  - {at: 5s, action: pause_node, node: busiest, for: 2s}
  - {at: 9s, action: kill_store_member, member: leader, restart_after: 1s}
  - {at: 11s, action: switch_network, rooms: seminar, fraction: 0.5}
