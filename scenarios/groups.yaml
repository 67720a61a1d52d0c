# Breakout groups with media, messages and attributes, under random, overlapping faults. Fits on 2 cores. Vary --seed.
name: groups
duration: 2m
cluster: {nodes: 3, store_members: 3}
media:
  audio: {kbps: 16, packets_per_second: 20}
rooms:
  - name: class
    size: 12
    join_over: 2s
    publish: {audio: 0.6, video: 0.2}
    changes_per_minute: 2
    messages: {durable_per_minute: 30, lossy_per_minute: 120, attribute_changes_per_minute: 10, group_changes_per_minute: 3, private: 0.3}
    network: {rtt: 60ms}
  - name: seminar
    count: 3
    size: 4
    publish: {audio: 1}
    changes_per_minute: 4
    messages: {durable_per_minute: 120, lossy_per_minute: 300, attribute_changes_per_minute: 10, group_changes_per_minute: 10, private: 0.1}
  - name: mobile
    count: 2
    size: 3
    publish: {audio: 1}
    messages: {durable_per_minute: 20, attribute_changes_per_minute: 30, group_changes_per_minute: 6, private: 0.5}
    network: {rtt: 80ms, jitter: 20ms, loss: 0.01, down_kbps: 2000}
  # These join a room that already has groups and a history, and leave one after another.
  - {name: drop-in, size: 6, start_at: 1s, join_over: 50s, end_at: 60s, publish: {audio: 1}, messages: {durable_per_minute: 60, group_changes_per_minute: 10, private: 0.3}}
events:
  - {at: 2s, action: random_faults, for: 110s, mean_interval: 3s}
