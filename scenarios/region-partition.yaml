# One of three regions is cut off from the others, first briefly and then for 8 s. Its clients still reach it.
name: region-partition
duration: 50s
cluster: {nodes: 9, regions: 3, region_rtt: 80ms, zones: 3, store_members: 3}
media: {video: {kbps: 150, fps: 15}}
rooms:
  - &pairs {name: pairs-0, region: 0, count: 30, size: 2, join_over: 4s, publish: {audio: 1, video: 0.6}, muted_audio: 0.5, changes_per_minute: 2, network: {rtt: 30ms}}
  - &groups {<<: *pairs, name: groups-0, count: 12, size: 5, muted_audio: 0.7}
  - &classes {<<: *groups, name: classes-0, count: 2, size: 20, video_subscriptions: 6}
  - {<<: *pairs, name: pairs-1, region: 1}
  - {<<: *groups, name: groups-1, region: 1}
  - {<<: *classes, name: classes-1, region: 1}
  - {<<: *pairs, name: pairs-2, region: 2}
  - {<<: *groups, name: groups-2, region: 2}
  - {<<: *classes, name: classes-2, region: 2}
events:
  - {at: 2s, action: partition_region, region: 0, for: 700ms}
  - {at: 8s, action: partition_region, region: 0, for: 8s}
