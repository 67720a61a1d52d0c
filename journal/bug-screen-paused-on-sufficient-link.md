# A screen is paused on a link that can carry it (open)

**Found by** the independent tester of the pacer.

**Symptom.** A screen of 600 kbit/s and 5 frames a second, with keyframes of 30 kB, was paused for 6 to 14 s in total on a lossless link of 950 kbit/s, without a fault. Check 8 failed in 4 of 4 runs, and in 0 of 4 on 3 Mbit/s.
Late joins make it worse. With more varied frame sizes and a planned restart, f25e9c2 failed in 3 of 3 runs too.

**Cause.** Not established. The guess is that the stream's measured bitrate, with its keyframes, sometimes exceeds the limit, and that each resume requests another keyframe.

**Unexplained.** With that planned restart, these rooms lost 1,500 to 4,300 video packets in 7 of 11 runs, and none in 3 runs of f25e9c2. No check reported it. It may be a pause that is not announced across the move, and it may be a regression.

**To reproduce it,** run this scenario with `--seed 1`. No fix was tried, and no test shows it.

```yaml
name: variants
duration: 30s
cluster: {nodes: 2, store_members: 1, node_cores: 2}
media: {encoder: browser, screen: {kbps: 600, fps: 5, keyframe_kb: 30}}
rooms:
  - {name: joins-950, count: 3, size: 12, start_at: 0s, join_over: 27s, publish: {screen: 0.083}, network: {rtt: 70ms, down_kbps: 950}}
  - {name: nojoins-950, count: 2, size: 6, publish: {screen: 0.166}, network: {rtt: 70ms, down_kbps: 950}}
  - {name: joins-3000, count: 2, size: 12, start_at: 0s, join_over: 27s, publish: {screen: 0.083}, network: {rtt: 70ms, down_kbps: 3000}}
```
