# Every store member is paused for longer than the resume window.
name: store-outage
duration: 43s
media:
  audio: {kbps: 8, packets_per_second: 10}
  video: {kbps: 20, fps: 5}
rooms:
  - &steady {name: first, size: 3, node: 0, join_over: 200ms, publish: {audio: 1, video: 1}}
  - {<<: *steady, name: second, node: 1, network: {rtt: 80ms}}
  - {<<: *steady, name: third, node: 2}
  - {<<: *steady, name: pending-changes}
events:
  - {at: 1s, action: pause_store_member, member: all, for: 40s}
  # These requests can complete only after the outage.
  - {at: 3s, action: change_burst, rooms: pending-changes, fraction: 1, changes: 1}
