# Public, private and lossy messages and reads of the history, under random faults and a crash of every room's first owner.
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
    messages: {durable_per_minute: 180, lossy_per_minute: 180, private: 0.3, bytes: 600}
    network: {rtt: 40ms}
  - {name: drop-in, size: 4, node: 0, start_at: 0s, join_over: 6s, end_at: 8s, messages: {durable_per_minute: 180, private: 0.3, bytes: 600}}
events:
  - {at: 1s, action: kill_node, node: 0, restart_after: 500ms}
  - {at: 4s, action: random_faults, for: 10s, mean_interval: 2s}
