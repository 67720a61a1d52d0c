# What `rsfu demo` runs: 66 participants with thin media, which fits on 2 cores.
name: demo
duration: 28s
cluster: {nodes: 3, store_members: 3}
media:
  audio: {kbps: 24, packets_per_second: 25}
  video: {kbps: 60, fps: 10}
  screen: {kbps: 40, fps: 5}
rooms:
  - name: class
    size: 40
    node: 0
    publish: {audio: 1, video: 0.25, screen: 0.025}
    muted_audio: 0.9
    video_subscriptions: 6
    network: {rtt: 80ms}   # offers cross while they are in transit
  - name: seminar
    count: 3
    size: 6
    node: 1
    publish: {audio: 1, video: 0.5}
    muted_audio: 0.5
    changes_per_minute: 30
  - name: tutoring
    count: 4
    size: 2
    node: 2
    publish: {audio: 1, video: 1}
    network: {rtt: 60ms, jitter: 10ms, loss: 0.01}
events:
  - {at: 2s, action: switch_network, fraction: 0.25, gap: 500ms, over: 1s}
  - {at: 7s, action: change_burst, rooms: class, fraction: 1, changes: 3, over: 500ms}
  - {at: 13s, action: kill_node, node: 0, restart_after: 4s}
  # A woken owner usually learns of the takeover before it reads a request. The partition holds its
  # last commits in transit until the rooms have moved, so the store has stale writes to refuse.
  - {at: 20800ms, action: partition_node, node: 1, for: 3s, from: [store]}
  - {at: 20820ms, action: change_burst, rooms: seminar, fraction: 1, changes: 2, over: 400ms}
  - {at: 21s, action: pause_node, node: 1, for: 3s}
