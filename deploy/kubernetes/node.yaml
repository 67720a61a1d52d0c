apiVersion: v1
kind: Service
metadata: {name: node}
spec:
  clusterIP: None
  # A peer detects a crash by a refused connection, so the name has to keep resolving.
  publishNotReadyAddresses: true
  selector: {app: rsfu-node}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: node}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: rsfu-node}}
---
# The StatefulSet gives each node a DNS name that the certificate covers.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: node}
spec:
  serviceName: node
  replicas: 3
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector: {matchLabels: {app: rsfu-node}}
  template:
    metadata: {labels: {app: rsfu-node}}
    spec:
      # Clients send media straight to the machine that has their room.
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      nodeSelector: {rsfu/node: "true"}
      topologySpreadConstraints:
        - {maxSkew: 1, topologyKey: topology.kubernetes.io/zone, whenUnsatisfiable: ScheduleAnyway, labelSelector: {matchLabels: {app: rsfu-node}}}
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: node
          image: rsfu
          args:
            - server
            - --config=/etc/rsfu/machines/$(MACHINE_NAME).yaml
            - --host=$(MACHINE_NAME)
            - --store=store-0.store.rsfu.svc:2379,store-1.store.rsfu.svc:2379,store-2.store.rsfu.svc:2379
            - --allowed-origins=https://app.example.com
            - --listen=0.0.0.0:7880
            - --peer-listen=0.0.0.0:7881
            - --advertise-peer-url=https://$(RSFU_NAME).node.rsfu.svc:7881
            - --admin-listen=0.0.0.0:7882
            - --media-ip=0.0.0.0
            - --key-file=/etc/rsfu/cluster/cluster.key
            - --token-keys=/etc/rsfu/token-keys
            - --tls-directory=/etc/rsfu/tls
            - --signaling-certificate-file=/etc/rsfu/public/tls.crt
            - --signaling-key-file=/etc/rsfu/public/tls.key
          env:
            - {name: RSFU_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: MACHINE_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: RSFU_STATE_DIRECTORY, value: /var/lib/rsfu-node}
            # The default capacity follows this, which would otherwise count all of the machine's cores.
            - {name: GOMAXPROCS, valueFrom: {resourceFieldRef: {resource: requests.cpu}}}
          ports:
            - {name: signaling, containerPort: 7880}
            - {name: peer, containerPort: 7881}
            - {name: heartbeat, containerPort: 7881, protocol: UDP}
            - {name: admin, containerPort: 7882}
            - {name: media-udp, containerPort: 7900, protocol: UDP}
            - {name: media-tcp, containerPort: 7900}
          # A node opens its ports before it has reached the store, and answers HTTP only afterwards.
          startupProbe: {httpGet: {scheme: HTTPS, port: signaling, path: /livez}, periodSeconds: 2, failureThreshold: 150}
          livenessProbe: {httpGet: {scheme: HTTPS, port: signaling, path: /livez}}
          readinessProbe: {httpGet: {scheme: HTTPS, port: signaling, path: /readyz}, periodSeconds: 2}
          # A CPU limit would pause the process, and other nodes would take its rooms.
          resources:
            requests: {cpu: "4", memory: 4Gi}
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: machines, mountPath: /etc/rsfu/machines}
            - {name: cluster-key, mountPath: /etc/rsfu/cluster}
            - {name: token-keys, mountPath: /etc/rsfu/token-keys}
            - {name: tls, mountPath: /etc/rsfu/tls}
            - {name: public-tls, mountPath: /etc/rsfu/public}
            # It shows that a pod from before the machine's reboot has stopped.
            - {name: machine-id, mountPath: /etc/machine-id, readOnly: true}
            # It shows that the store was lost or restored while no node ran.
            - {name: state, mountPath: /var/lib/rsfu-node}
      volumes:
        - {name: state, hostPath: {path: /var/lib/rsfu-node, type: Directory}}
        - {name: machine-id, hostPath: {path: /etc/machine-id, type: File}}
        - {name: machines, configMap: {name: machines}}
        - {name: cluster-key, secret: {secretName: cluster-key}}
        - {name: token-keys, secret: {secretName: token-keys}}
        - {name: tls, secret: {secretName: node-tls}}
        - {name: public-tls, secret: {secretName: public-tls}}
