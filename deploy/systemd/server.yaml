# /etc/rsfu/server.yaml on host-1. `rsfu server --help` lists every key.

# These differ on each host.
name: node-1
zone: zone-a
advertise-url: wss://node-1.rsfu.example.com
advertise-media-ip: 203.0.113.11
peer-listen: 10.0.0.11:7881
admin-listen: 10.0.0.11:7882

listen: 0.0.0.0:443
media-ip: 0.0.0.0
allowed-origins: [https://app.example.com]
store: [10.0.0.11:2379, 10.0.0.12:2379, 10.0.0.13:2379]

key-file: /etc/rsfu/shared/cluster.key
token-keys: /etc/rsfu/shared/token-keys
tls-directory: /etc/rsfu/tls
signaling-certificate-file: /etc/rsfu/public/fullchain.pem
signaling-key-file: /etc/rsfu/public/privkey.pem
