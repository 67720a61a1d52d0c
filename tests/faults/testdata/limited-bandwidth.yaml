# Half of a class has the bandwidth for all audio but only one of three cameras, and then for everything.
name: limited-bandwidth
duration: 12s
cluster: {nodes: 1, store_members: 1}
media:
  audio: {kbps: 8, packets_per_second: 10}
  video: {kbps: 150, fps: 10}
rooms:
  - {name: class, size: 4, join_over: 200ms, publish_at: 0s, publish: {audio: 1, video: 1}, network: {rtt: 40ms}}
events:
  - {at: 3s, action: limit_bandwidth, fraction: 0.5, down_kbps: 280, for: 8s}
