groups:
  - name: rsfu
    rules:
      - alert: RsfuNoReadyNode
        expr: absent(rsfu_ready == 1)
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "No node is ready, so nobody can join. Check the store, and do not restart nodes: they still forward."}
      - alert: RsfuProcessDown
        expr: up{job=~"rsfu|rsfu-store"} == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} of {{ $labels.job }} does not answer."}
      - alert: RsfuNodeNotReady
        expr: rsfu_ready == 0 unless rsfu_draining == 1
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot renew its lease. Check its link to the store."}
      - alert: RsfuNoFailoverCapacity
        expr: sum by (cell) (rsfu_load) > sum by (cell) (rsfu_capacity * rsfu_ready) - max by (cell) (rsfu_capacity * rsfu_ready)
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The other nodes could not carry the rooms of the largest one. Add a node."}
      - alert: RsfuNoZoneFailoverCapacity
        # A zone that has all of the capacity does not count, nor does such a host below.
        expr: |
          sum by (cell, node_zone) (rsfu_capacity * rsfu_ready * on (instance) group_left (node_zone) rsfu_node_info{node_zone!=""})
            < on (cell) group_left sum by (cell) (rsfu_capacity * rsfu_ready)
            > on (cell) group_left sum by (cell) (rsfu_capacity * rsfu_ready) - sum by (cell) (rsfu_load)
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The other nodes could not carry the rooms of the zone {{ $labels.node_zone }}. Add a node elsewhere."}
      - alert: RsfuNoRegionFailoverCapacity
        expr: |
          sum by (cell, node_region) (rsfu_capacity * rsfu_ready * on (instance) group_left (node_region) rsfu_node_info{node_region!=""})
            < on (cell) group_left sum by (cell) (rsfu_capacity * rsfu_ready)
            > on (cell) group_left sum by (cell) (rsfu_capacity * rsfu_ready) - sum by (cell) (rsfu_load)
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The other regions could not carry the rooms of {{ $labels.node_region }}. Add nodes there."}
      - alert: RsfuRoomsDisplaced
        expr: sum(rsfu_displaced_rooms) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} rooms run outside their home region. That region is lost or full, or their tokens name an unknown one."}
      - alert: RsfuNoHostFailoverCapacity
        expr: |
          sum by (cell, node_host) (rsfu_capacity * rsfu_ready * on (instance) group_left (node_host) rsfu_node_info{node_host!=""})
            < on (cell) group_left sum by (cell) (rsfu_capacity * rsfu_ready)
            > on (cell) group_left sum by (cell) (rsfu_capacity * rsfu_ready) - sum by (cell) (rsfu_load)
            and count by (cell, node_host) (rsfu_node_info) > 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The other nodes could not carry the rooms of the host {{ $labels.node_host }}. Add a node elsewhere."}
      - alert: RsfuCellUnreachable
        expr: min by (cell) (rsfu_unreachable_cells) > 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "No node of this cell reaches {{ $value }} of the others. Run rsfu cell list."}
      - alert: RsfuCellUnsettled
        expr: max by (cell) (rsfu_cell_settled) == 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "The cell has no map or cannot settle it, so some new rooms do not start. Run rsfu cell list."}
      - alert: RsfuNodeStalling
        expr: rsfu_stalling == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} keeps stopping, or has logged `work stuck`. Check its host and CPU limit, or restart it."}
      - alert: RsfuNodeOverloaded
        expr: avg_over_time(rsfu_overloaded[5m]) > 0.25
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} cannot keep up with its media. Lower its capacity setting or add a node."}
      - alert: RsfuFailover
        expr: sum by (reason) (increase(rsfu_room_claims_total{reason!~"create|handover|rebalance|return|reclaim"}[5m])) > 0
        labels: {severity: warning}
        annotations: {summary: "Rooms moved with the reason {{ $labels.reason }}."}
      - alert: RsfuRoomFailed
        expr: increase(rsfu_room_failures_total[5m]) > 0
        labels: {severity: critical}
        annotations: {summary: "A room failed on {{ $labels.instance }}. Its `room failed` log line has the cause."}
      - alert: RsfuStoreSlow
        # A lease lapses after 400 ms.
        expr: histogram_quantile(0.99, rate(rsfu_store_duration_seconds_bucket{operation="renewal"}[5m])) > 0.128
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Lease renewals of {{ $labels.instance }} are slow. Check the store's disks."}
      - alert: RsfuStoreMemberWaiting
        expr: rsfu_store_member_waiting == 1
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} may not vote until an absent member answers. Start that member, or see `rsfu store force-start --help`."}
      - alert: RsfuStoreMemberNotReady
        expr: rsfu_store_member_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot serve. `rsfu store-status` prints the reason. Do not restart another member."}
      - alert: RsfuStoreFilling
        expr: etcd_mvcc_db_total_size_in_use_in_bytes{job="rsfu-store"} > 0.7 * etcd_server_quota_backend_bytes
        labels: {severity: critical}
        annotations: {summary: "The database of {{ $labels.instance }} is above 70% of its quota, at which nobody can join. See docs/store.md."}
      - alert: RsfuConnectionsLimited
        expr: rate(rsfu_signaling_refusals_total{reason=~"handshake_rate|unauthenticated_.*"}[5m]) > 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} refuses connections at the limit {{ $labels.reason }}."}
      - alert: RsfuWebhookFailed
        # A room counts only the first of its consecutive failures.
        expr: sum(increase(rsfu_transitions_total{kind="webhook failed"}[5m])) > 0
        labels: {severity: warning}
        annotations: {summary: "A webhook delivery failed. Check the receiver: undelivered webhooks fill the store, and are dropped after about three days."}
      - alert: RsfuWebhooksDropped
        expr: increase(rsfu_transitions_total{kind="webhooks dropped"}[5m]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} dropped webhooks that the receiver did not accept."}
      - alert: RsfuCertificateExpiring
        expr: rsfu_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations: {summary: "The {{ $labels.certificate }} certificate of {{ $labels.instance }} expires within 14 days."}
      - alert: RsfuReloadFailing
        expr: rsfu_failed_reloads > 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} has an invalid key or certificate file and would not start again. See its `reload failed` log line."}
