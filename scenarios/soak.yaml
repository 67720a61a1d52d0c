# 150 participants under random, overlapping faults of every kind. Fits on 2 cores. Vary --seed.
name: soak
duration: 10m
cluster: {nodes: 3, store_members: 3}
media:
  audio: {kbps: 16, packets_per_second: 20}
  video: {kbps: 40, fps: 5}
  screen: {kbps: 40, fps: 5}
rooms:
  - name: class
    size: 30
    join_over: 5s
    publish: {audio: 1, video: 0.4, screen: 0.04}
    muted_audio: 0.8
    video_subscriptions: 4
    changes_per_minute: 2
    network: {rtt: 60ms}
  - name: seminar
    count: 8
    size: 7
    publish: {audio: 1, video: 0.8, screen: 0.1}
    muted_audio: 0.5
    video_subscriptions: 3
    changes_per_minute: 8
    change_skew: 1.1
  - name: mobile
    count: 14
    size: 2
    publish: {audio: 1, video: 1}
    changes_per_minute: 4
    change_skew: 1.1
    network: {rtt: 80ms, jitter: 20ms, loss: 0.01, down_kbps: 2000}
  - &lesson {name: early, count: 3, size: 4, end_at: 3m, join_over: 20s, publish: {audio: 1, video: 0.5}, changes_per_minute: 4}
  - {<<: *lesson, name: middle, start_at: 1m, end_at: 6m}
  - {<<: *lesson, name: late, start_at: 5m, end_at: 9m}
events:
  - {at: 2s, action: random_faults, for: 590s, mean_interval: 3s}
