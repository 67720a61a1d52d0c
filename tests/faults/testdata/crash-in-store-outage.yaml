# The owner of every room is killed while every store member is paused, for longer than the restore deadline.
name: crash-in-store-outage
duration: 14s
media:
  audio: {kbps: 8, packets_per_second: 10}
  video: {kbps: 20, fps: 5}
rooms:
  - &steady {name: steady, size: 3, node: 0, join_over: 200ms, publish: {audio: 1, video: 1}}
  - {<<: *steady, name: distant, size: 2, network: {rtt: 80ms}}
  - {<<: *steady, name: pending-changes}
events:
  - {at: 4s, action: pause_store_member, member: all, for: 8s}
  - {at: 5s, action: kill_node, node: busiest}
  # These requests can complete only after the outage.
  - {at: 8s, action: change_burst, rooms: pending-changes, fraction: 1, changes: 1}
