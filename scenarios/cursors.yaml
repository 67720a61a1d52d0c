# A class shares cursors 30 times a second, which alone would fill the 1 Mbit/s of every sixth student. Needs 2 cores.
name: cursors
duration: 20s
rooms:
  - name: class
    size: 24
    join_over: 1s
    publish: {audio: 0.1, video: 0.1}
    messages: {durable_per_minute: 3, lossy_per_minute: 1800}
    networks: [{rtt: 40ms}, {rtt: 40ms}, {rtt: 40ms}, {rtt: 40ms}, {rtt: 40ms}, {rtt: 40ms, down_kbps: 1000}]
