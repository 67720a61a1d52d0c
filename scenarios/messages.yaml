# Chat, whiteboards and cursors, some of them private, and changes of attributes, under random, overlapping faults. Fits on 2 cores. Vary --seed.
name: messages
duration: 2m
cluster: {nodes: 3, store_members: 3}
media:
  audio: {kbps: 16, packets_per_second: 20}
rooms:
  - name: class
    size: 20
    join_over: 2s
    publish: {audio: 0.2}
    changes_per_minute: 2
    messages: {durable_per_minute: 30, lossy_per_minute: 60, attribute_changes_per_minute: 10, private: 0.3}
    network: {rtt: 60ms}
  - name: whiteboard
    count: 3
    size: 3
    publish: {audio: 1}
    changes_per_minute: 6
    messages: {durable_per_minute: 120, lossy_per_minute: 600, private: 0.1, bytes: 800}
  - name: mobile
    count: 4
    size: 2
    publish: {audio: 1}
    messages: {durable_per_minute: 20, attribute_changes_per_minute: 30, private: 0.5}
    network: {rtt: 80ms, jitter: 20ms, loss: 0.01, down_kbps: 2000}
  # These join a room that already has a history, and leave one after another.
  - {name: drop-in, count: 2, size: 6, start_at: 1s, join_over: 50s, end_at: 60s, messages: {durable_per_minute: 60, attribute_changes_per_minute: 30, private: 0.3, bytes: 400}}
events:
  - {at: 2s, action: random_faults, for: 110s, mean_interval: 3s}
