# A simulcast camera at 720p reaches one student on a fast link and one on 1.2 Mbit/s.
name: video-slow-link
duration: 21s
cluster: {nodes: 2, store_members: 1}
media: {encoder: browser, video: {kbps: 1500, fps: 30, layers: 3}}
rooms:
  # The second participant has the camera.
  - {name: lesson, count: 4, size: 3, publish: {audio: 1, video: 0.34}, network: {rtt: 70ms}, networks: [{}, {}, {down_kbps: 1200}]}
