name: complete
seed: 7
duration: 30s
cluster: {nodes: 4, store_members: 5}
media:
  audio: {kbps: 24, packets_per_second: 25}
  screen: {kbps: 500, fps: 4}
  size_variation: 0.2
rooms:
  - name: seminar
    count: 10
    size: {min: 3, max: 8}
    node: 0
    start_at: 5s
    join_over: 4s
    end_at: 25s
    publish: {audio: 1.0, video: 0.8, screen: 0.1}
    muted_audio: 0.7
    video_subscriptions: 9
    changes_per_minute: 2
    change_skew: 1.1
    undo_changes_after: 3s
    media: {video: {kbps: 150}}
    network: {rtt: 80ms, jitter: 20ms, loss: 0.01, down_kbps: 2000}
    standby: false
  - {name: pair, size: 2}
events:
  - {at: 1s, action: kill_node, node: busiest}
  - {at: 2s, action: restart_node, node: 3}
  - {at: 3s, action: rolling_restart, interval: 2s}
  - {at: 4s, action: pause_node, node: 1, for: 2s}
  - {at: 5s, action: partition_node, node: 2, for: 2s, from: [store, clients]}
  - {at: 6s, action: kill_store_member, member: leader, restart_after: 2s, wipe: true}
  - {at: 7s, action: pause_store_member, member: all, for: 2s}
  - {at: 8s, action: switch_network, fraction: 0.5, rooms: pair, gap: 2s, over: 1s}
  - {at: 9s, action: disconnect_clients, fraction: 1, for: 2s}
  - {at: 10s, action: change_burst, fraction: 1, changes: 5}
