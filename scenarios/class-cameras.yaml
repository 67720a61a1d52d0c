# A class with every microphone and camera on, beside small rooms. Needs 32 cores.
name: class-cameras
duration: 15s
cluster: {nodes: 2, store_members: 3}
rooms:
  - {name: class, count: 1, size: 40, node: 0, publish: {audio: 1, video: 1}, media: {video: {kbps: 600, fps: 15}}}
  - {name: pair, count: 40, size: 2, node: 0, publish: {audio: 1, video: 1}}
  # The same small rooms on a node without the class.
  - {name: control, count: 40, size: 2, node: 1, publish: {audio: 1, video: 1}}
