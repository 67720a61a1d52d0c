# The reference rooms with every track muted: node 0 only keeps sessions alive, and node 1 their standbys. Needs 32 cores.
name: reference-idle
duration: 20s
cluster: {nodes: 2, store_members: 3}
rooms:
  - &common {name: reference-2, count: 60, size: 2, node: 0, join_over: 5s, publish: {audio: 1}, muted_audio: 1, standby: true}
  - {<<: *common, name: reference-5, count: 40, size: 5}
  - {<<: *common, name: reference-12, count: 20, size: 12}
  - {<<: *common, name: reference-40, count: 6, size: 40}
