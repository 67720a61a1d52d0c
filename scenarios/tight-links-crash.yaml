# Cameras of 1.2 Mbit/s on links that carry them, but little more. The owner is killed.
name: tight-links-crash
duration: 13s
cluster: {nodes: 3, store_members: 1}
media: {encoder: browser, video: {kbps: 1200, fps: 30}}
rooms:
  - &pair {name: down-1.8m, node: 0, count: 4, size: 2, publish: {audio: 1, video: 1}, network: {rtt: 80ms, down_kbps: 1800}}
  - {<<: *pair, name: down-4m, network: {rtt: 80ms, down_kbps: 4000}}
  - {<<: *pair, name: up-1.8m, network: {rtt: 80ms, up_kbps: 1800}}
  - {<<: *pair, name: up-4m, network: {rtt: 80ms, up_kbps: 4000}}
  - {<<: *pair, name: five-down-8m, count: 1, size: 5, network: {rtt: 80ms, down_kbps: 8000}}
events:
  - {at: 8s, action: kill_node, node: 0}
