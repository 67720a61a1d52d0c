# /etc/rsfu/store.yaml on host-1. `rsfu store --help` lists every key.

# These differ on each host.
name: store-1
listen: 10.0.0.11:2379
peer-listen: 10.0.0.11:2380

members:
  store-1: 10.0.0.11:2380
  store-2: 10.0.0.12:2380
  store-3: 10.0.0.13:2380
data-directory: /var/lib/rsfu/store
tls-directory: /etc/rsfu/tls
