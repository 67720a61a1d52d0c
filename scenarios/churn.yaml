# An hour of lessons that start while the previous ones end: 40 waves of 252 new rooms with 1,600 participants.
# The report's series shows whether the store's size and the nodes' resources level off. Needs 8 cores.
name: churn
duration: 1h
cluster: {nodes: 3, store_members: 3, node_capacity: 40000}
# THINNED MEDIA: only one participant per room sends, at 2.5 packets/s per track.
media: {audio: {kbps: 1, packets_per_second: 2.5}, video: {kbps: 2, fps: 2.5}}
rooms:
  - &lesson {name: thinned-2, count: 120, size: 2, silent: 0.5, start_at: 0s, end_at: 90s, repeat_every: 90s, join_over: 20s,
      publish: {audio: 1, video: 0.6}, changes_per_minute: 2, change_skew: 0.5}
  - {<<: *lesson, name: thinned-5, count: 80, size: 5, silent: 0.8}
  - {<<: *lesson, name: thinned-12, count: 40, size: 12, silent: 0.9166667}
  - {<<: *lesson, name: thinned-40, count: 12, size: 40, silent: 0.975}
