# 40 people publish their microphones and cameras at once. Needs 32 cores.
name: class-publish
duration: 4s
cluster: {nodes: 2, store_members: 3}
media: {video: {kbps: 150, fps: 15}, size_variation: 0}
rooms:
  - {name: class, count: 1, size: 40, publish_at: 2s, publish: {audio: 1, video: 1}}
