# Students join a lesson whose shared screen has keyframes of 150 kB, on links of 1 Mbit/s and on fast ones.
name: video-slides
duration: 30s
cluster: {nodes: 2, store_members: 1}
media: {encoder: browser, screen: {kbps: 90, fps: 5, keyframe_kb: 150}}
rooms:
  # The third participant has the screen.
  - {name: lesson, count: 4, size: 5, start_at: 0s, join_over: 15s, publish: {audio: 1, screen: 0.2}, muted_audio: 0.8,
     network: {rtt: 70ms}, networks: [{down_kbps: 1000}, {}, {}]}
