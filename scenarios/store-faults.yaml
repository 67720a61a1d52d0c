# Store members crash, lose their disks and stall while participants make changes. Fits on 2 cores.
name: store-faults
duration: 50s
cluster: {nodes: 3, store_members: 3}
media:
  audio: {kbps: 24, packets_per_second: 25}
  video: {kbps: 60, fps: 10}
rooms:
  - &common {name: first, node: 0, count: 3, size: {min: 2, max: 8}, publish: {audio: 1, video: 0.6}, muted_audio: 0.5, changes_per_minute: 12}
  - {<<: *common, name: second, node: 1}
  - {<<: *common, name: third, node: 2, network: {rtt: 80ms}}
  - {name: late, count: 2, size: 3, start_at: 32s, publish: {audio: 1}}   # joins while the store is down
events:
  - {at: 2s, action: kill_store_member, member: leader, restart_after: 4s}
  - {at: 11s, action: kill_store_member, member: 1, restart_after: 2s, wipe: true}
  - {at: 23s, action: pause_store_member, member: leader, for: 4s}
  - {at: 31s, action: pause_store_member, member: all, for: 6s}
  - {at: 42s, action: kill_store_member, member: leader, restart_after: 4s}
  - {at: 42s, action: kill_node, node: busiest, restart_after: 4s}
