# One participant of each room switches networks, and its old sockets stay open.
name: network-switches
duration: 32s
media:
  audio: {kbps: 8, packets_per_second: 10}
  video: {kbps: 20, fps: 5}
rooms:
  - &pair {name: notified-0s, size: 2, join_over: 200ms, publish: {audio: 1, video: 1}, network: {rtt: 40ms}}
  - {<<: *pair, name: notified-2s}
  - {<<: *pair, name: notified-10s}
  - {<<: *pair, name: notified-25s}
  - {<<: *pair, name: notified-29s}
  - {<<: *pair, name: silent-0s}
  - {<<: *pair, name: silent-2s}
  - {<<: *pair, name: silent-10s}
  - {<<: *pair, name: silent-25s}
  - {<<: *pair, name: silent-29s}
  - {<<: *pair, name: offline-changes, changes_per_minute: 30}
events:
  - {at: 1s, action: switch_network, rooms: notified-0s, fraction: 0.5, gap: 0s, notify: true}
  - {at: 1s, action: switch_network, rooms: notified-2s, fraction: 0.5, gap: 2s, notify: true}
  - {at: 1s, action: switch_network, rooms: notified-10s, fraction: 0.5, gap: 10s, notify: true}
  - {at: 1s, action: switch_network, rooms: notified-25s, fraction: 0.5, gap: 25s, notify: true}
  - {at: 1s, action: switch_network, rooms: notified-29s, fraction: 0.5, gap: 29s, notify: true}
  - {at: 1s, action: switch_network, rooms: silent-0s, fraction: 0.5, gap: 0s, notify: false}
  - {at: 1s, action: switch_network, rooms: silent-2s, fraction: 0.5, gap: 2s, notify: false}
  - {at: 1s, action: switch_network, rooms: silent-10s, fraction: 0.5, gap: 10s, notify: false}
  - {at: 1s, action: switch_network, rooms: silent-25s, fraction: 0.5, gap: 25s, notify: false}
  - {at: 1s, action: switch_network, rooms: silent-29s, fraction: 0.5, gap: 29s, notify: false}
  - {at: 1s, action: switch_network, rooms: offline-changes, fraction: 0.5, gap: 25s, notify: false}
