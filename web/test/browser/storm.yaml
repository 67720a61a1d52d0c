# The classmates of storm.test.js. With the browser, the room has 40 people.
name: browser-storm
duration: 25s
media:
  audio: { kbps: 16, packets_per_second: 10 }
  video: { kbps: 20, fps: 2 }
  screen: { kbps: 20, fps: 2 }
rooms:
  - name: class
    size: 39
    publish: { audio: 1, video: 0.6, screen: 0.05 }
    muted_audio: 0.7
events:
  - { at: 4s, action: change_burst, fraction: 1, changes: 5 }
  - { at: 9s, action: change_burst, fraction: 1, changes: 5, over: 1s }
