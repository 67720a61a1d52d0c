# The peak's 60 nodes and 1,500 changes a second, made by a ninth of its participants so that one machine can run it. Needs 32 cores.
name: peak-changes
duration: 30s
cluster: {nodes: 60, store_members: 3}
# THINNED MEDIA: only one participant per room sends, at 2.5 packets/s per track.
media: {audio: {kbps: 1, packets_per_second: 2.5}, video: {kbps: 2, fps: 2.5}}
rooms:
  - &thinned {name: thinned-2, count: 360, size: 2, silent: 0.5, join_over: 15s, publish: {audio: 1, video: 0.6}, changes_per_minute: 18, change_skew: 0.5}
  - {<<: *thinned, name: thinned-5, count: 700, size: 5, silent: 0.8}
  - {<<: *thinned, name: thinned-12, count: 40, size: 12, silent: 0.9166667}
  - {<<: *thinned, name: thinned-40, count: 12, size: 40, silent: 0.975, changes_per_minute: 2}
