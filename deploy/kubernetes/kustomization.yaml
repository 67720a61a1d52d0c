apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
# The DNS names in the manifests and the certificates contain this namespace.
namespace: rsfu
resources: [store.yaml, node.yaml]
images:
  - {name: rsfu, newName: registry.example.com/rsfu, newTag: v0.4.0}
configMapGenerator:
  # One entry for each machine with the label rsfu/node=true, named after it: its zone and its public addresses.
  - name: machines
    literals:
      - "machine-1.yaml={zone: zone-a, advertise-url: 'wss://node-1.rsfu.example.com:7880', advertise-media-ip: 203.0.113.11}"
      - "machine-2.yaml={zone: zone-b, advertise-url: 'wss://node-2.rsfu.example.com:7880', advertise-media-ip: 203.0.113.12}"
      - "machine-3.yaml={zone: zone-c, advertise-url: 'wss://node-3.rsfu.example.com:7880', advertise-media-ip: 203.0.113.13}"
