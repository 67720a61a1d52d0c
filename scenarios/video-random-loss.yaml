# Simulcast cameras at 720p on links that lose 10% of their packets and have no rate limit.
name: video-random-loss
duration: 60s
cluster: {nodes: 2, store_members: 1}
media: {encoder: browser, video: {kbps: 1500, fps: 30, layers: 3}}
rooms:
  - {name: lesson, count: 4, size: 3, publish: {audio: 1, video: 1}, network: {rtt: 70ms}, networks: [{}, {}, {loss: 0.1}]}
