# The region with both replicas of every room, and with a store member, stops responding and later continues.
name: lost-region
duration: 10s
cluster: {nodes: 6, regions: 3, region_rtt: 40ms}
media:
  audio: {kbps: 8, packets_per_second: 10}
  video: {kbps: 20, fps: 5}
rooms:
  - {name: seminar, count: 3, size: 3, region: 0, join_over: 200ms, publish: {audio: 1, video: 0.5}, changes_per_minute: 30, network: {rtt: 20ms}}
events:
  - {at: 2s, action: pause_region, region: 0, for: 7s}
