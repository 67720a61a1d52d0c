apiVersion: v1
kind: Service
metadata: {name: store}
spec:
  clusterIP: None
  # Members have to find each other before they are ready.
  publishNotReadyAddresses: true
  selector: {app: rsfu-store}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: store}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: rsfu-store}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: store}
spec:
  serviceName: store
  # Prefer five for a new, large cluster (see docs/store.md), and list them in --members and in --store of node.yaml.
  replicas: 3
  # A new store needs all of its members.
  podManagementPolicy: Parallel
  # With Parallel, a rolling update deletes a pod while an earlier one is down, and the store then has no majority.
  updateStrategy: {type: OnDelete}
  minReadySeconds: 10
  selector: {matchLabels: {app: rsfu-store}}
  template:
    metadata: {labels: {app: rsfu-store}}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {app: rsfu-store}}}
      # A volume keeps its member in the first zone. minDomains makes a member wait instead of sharing one of two zones.
      topologySpreadConstraints:
        - {maxSkew: 1, minDomains: 3, topologyKey: topology.kubernetes.io/zone, whenUnsatisfiable: DoNotSchedule, labelSelector: {matchLabels: {app: rsfu-store}}}
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: store
          image: rsfu
          args:
            - store
            - --members=store-0=store-0.store.rsfu.svc:2380,store-1=store-1.store.rsfu.svc:2380,store-2=store-2.store.rsfu.svc:2380
            - --listen=0.0.0.0:2379
            - --advertise-address=$(RSFU_NAME).store.rsfu.svc:2379
            - --peer-listen=0.0.0.0:2380
            - --data-directory=/var/lib/rsfu/store
            - --tls-directory=/etc/rsfu/tls
          env:
            - {name: RSFU_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
          readinessProbe:
            exec: {command: [rsfu, store-status, --tls-directory=/etc/rsfu/tls, "localhost:2380"]}
            timeoutSeconds: 5
          resources:
            requests: {cpu: "1", memory: 8Gi}
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: data, mountPath: /var/lib/rsfu}
            - {name: tls, mountPath: /etc/rsfu/tls}
      volumes:
        - {name: tls, secret: {secretName: store-tls}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 10Gi}}
