# A class fills one person at a time, and makes changes. Needs 32 cores.
name: class-join
duration: 15s
cluster: {nodes: 2, store_members: 3}
media: {video: {kbps: 150, fps: 15}, size_variation: 0}
rooms:
  - {name: class, count: 1, size: 40, join_over: 10s, changes_per_minute: 20, publish: {audio: 1, video: 0.6}, muted_audio: 0.7}
