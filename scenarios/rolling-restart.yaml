# Every node is upgraded in turn while participants make changes. Fits on 2 cores.
name: rolling-restart
duration: 20s
cluster: {nodes: 3, store_members: 3}
media:
  audio: {kbps: 24, packets_per_second: 25}
  video: {kbps: 60, fps: 10}
rooms:
  - &common {name: first, node: 0, count: 3, size: {min: 2, max: 8}, publish: {audio: 1, video: 0.6}, muted_audio: 0.5, changes_per_minute: 12}
  - {<<: *common, name: second, node: 1}
  - {<<: *common, name: third, node: 2, network: {rtt: 80ms}}
events:
  - {at: 2s, action: rolling_restart, interval: 6s}
