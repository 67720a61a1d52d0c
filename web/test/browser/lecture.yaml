# The audience of lecture.test.js, which ends the run. With the three browsers, the room has 250 people.
# An open microphone sends as seldom as a silent one of a browser, so it never counts as speech.
name: browser-lecture
duration: 10m
media:
  audio: { kbps: 1, packets_per_second: 2 }
rooms:
  - { name: hall, size: 247, start_at: 0s, join_over: 10s, publish: { audio: 1 }, muted_audio: 0.9 }
