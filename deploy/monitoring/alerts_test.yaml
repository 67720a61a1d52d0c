# promtool test rules deploy/monitoring/alerts_test.yaml
rule_files: [alerts.yaml]
tests:
  - name: a healthy cluster with a draining node raises nothing
    interval: 1m
    input_series:
      - {series: 'up{job="rsfu", instance="a"}', values: 1x15}
      - {series: 'rsfu_ready{instance="a"}', values: 1x15}
      - {series: 'rsfu_ready{instance="b"}', values: 1x15}
      - {series: 'rsfu_ready{instance="c"}', values: 0x15}
      - {series: 'rsfu_draining{instance="c"}', values: 1x15}
      - {series: 'rsfu_capacity{instance="a"}', values: 100x15}
      - {series: 'rsfu_capacity{instance="b"}', values: 100x15}
      - {series: 'rsfu_load{instance="a"}', values: 100x15}
      - {series: rsfu_overloaded, values: 0x14 1}
      - {series: rsfu_stalling, values: 0x14 1}
      - {series: 'rsfu_node_info{instance="a", node_host="only", node_zone="only"}', values: 1x15}
      - {series: 'rsfu_node_info{instance="b", node_host="only", node_zone="only"}', values: 1x15}
      - {series: 'rsfu_room_claims_total{reason="handover"}', values: 0+1x15}
      - {series: 'rsfu_room_claims_total{reason="rebalance"}', values: 0+1x15}
      - {series: 'rsfu_room_claims_total{reason="reclaim"}', values: 0+1x15}
      - {series: 'rsfu_room_claims_total{reason="crash"}', values: 3x15}
      - {series: rsfu_room_failures_total, values: 1x15}
      - {series: 'rsfu_store_duration_seconds_bucket{operation="renewal", le="0.128"}', values: 0+600x15}
      - {series: 'rsfu_store_duration_seconds_bucket{operation="renewal", le="+Inf"}', values: 0+600x15}
      - {series: 'rsfu_signaling_refusals_total{reason="invalid_token"}', values: 0+600x15}
      - {series: 'rsfu_transitions_total{kind="session ended"}', values: 0+1x15}
      - {series: rsfu_certificate_expiry_timestamp_seconds, values: 1296000x15}
      - {series: rsfu_failed_reloads, values: 0x14 1}
      - {series: 'rsfu_transitions_total{kind="webhook failed"}', values: 1x15}
      - {series: rsfu_store_member_ready, values: 1x14 0}
      - {series: rsfu_store_member_waiting, values: 0x14 1}
      - {series: 'etcd_mvcc_db_total_size_in_use_in_bytes{job="rsfu-store"}', values: 69x15}
      - {series: 'etcd_server_quota_backend_bytes{job="rsfu-store"}', values: 100x15}
    promql_expr_test:
      - expr: &firing count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples: []

  - name: each failure raises its alert
    interval: 1m
    input_series:
      - {series: 'up{job="rsfu-store", instance="a"}', values: 0x15}
      - {series: 'rsfu_ready{instance="a"}', values: 0x15}
      - {series: 'rsfu_draining{instance="a"}', values: 0x15}
      - {series: 'rsfu_capacity{instance="a"}', values: 100x15}
      - {series: 'rsfu_load{instance="a"}', values: 1x15}
      - {series: rsfu_overloaded, values: 1x15}
      - {series: rsfu_stalling, values: 1x15}
      - {series: 'rsfu_room_claims_total{reason="crash"}', values: 0x14 1}
      - {series: rsfu_room_failures_total, values: 0x14 1}
      - {series: 'rsfu_store_duration_seconds_bucket{operation="renewal", le="0.128"}', values: 0+580x15}
      - {series: 'rsfu_store_duration_seconds_bucket{operation="renewal", le="0.256"}', values: 0+600x15}
      - {series: 'rsfu_store_duration_seconds_bucket{operation="renewal", le="+Inf"}', values: 0+600x15}
      - {series: 'rsfu_signaling_refusals_total{reason="unauthenticated_total"}', values: 0+600x15}
      - {series: 'rsfu_transitions_total{kind="webhooks dropped"}', values: 0x14 1}
      - {series: rsfu_certificate_expiry_timestamp_seconds, values: 1123200x15}
      - {series: rsfu_failed_reloads, values: 1x15}
      - {series: 'rsfu_transitions_total{kind="webhook failed"}', values: 0x14 1}
      - {series: rsfu_store_member_ready, values: 0x15}
      - {series: rsfu_store_member_waiting, values: 1x15}
      - {series: 'etcd_mvcc_db_total_size_in_use_in_bytes{job="rsfu-store"}', values: 71x15}
      - {series: 'etcd_server_quota_backend_bytes{job="rsfu-store"}', values: 100x15}
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="RsfuNoReadyNode"}', value: 1}
          - {labels: '{alertname="RsfuProcessDown"}', value: 1}
          - {labels: '{alertname="RsfuNodeNotReady"}', value: 1}
          - {labels: '{alertname="RsfuNoFailoverCapacity"}', value: 1}
          - {labels: '{alertname="RsfuNodeOverloaded"}', value: 1}
          - {labels: '{alertname="RsfuNodeStalling"}', value: 1}
          - {labels: '{alertname="RsfuFailover"}', value: 1}
          - {labels: '{alertname="RsfuRoomFailed"}', value: 1}
          - {labels: '{alertname="RsfuStoreSlow"}', value: 1}
          - {labels: '{alertname="RsfuStoreMemberWaiting"}', value: 1}
          - {labels: '{alertname="RsfuStoreMemberNotReady"}', value: 1}
          - {labels: '{alertname="RsfuStoreFilling"}', value: 1}
          - {labels: '{alertname="RsfuConnectionsLimited"}', value: 1}
          - {labels: '{alertname="RsfuWebhookFailed"}', value: 1}
          - {labels: '{alertname="RsfuWebhooksDropped"}', value: 1}
          - {labels: '{alertname="RsfuCertificateExpiring"}', value: 1}
          - {labels: '{alertname="RsfuReloadFailing"}', value: 1}

  - name: a load that does not survive a region, and rooms that do not return
    interval: 1m
    input_series:
      - {series: 'rsfu_ready{instance="a"}', values: 1x20}
      - {series: 'rsfu_capacity{instance="a"}', values: 100x20}
      - {series: 'rsfu_node_info{instance="a", node_region="large"}', values: 1x20}
      - {series: 'rsfu_ready{instance="b"}', values: 1x20}
      - {series: 'rsfu_capacity{instance="b"}', values: 100x20}
      - {series: 'rsfu_node_info{instance="b", node_region="large", node_host="b"}', values: 1x20}
      - {series: 'rsfu_ready{instance="c"}', values: 1x20}
      - {series: 'rsfu_capacity{instance="c"}', values: 100x20}
      - {series: 'rsfu_node_info{instance="c", node_region="small", node_host="c"}', values: 1x20}
      - {series: 'rsfu_load{instance="a"}', values: 100x7 101x12}
      - {series: 'rsfu_displaced_rooms{instance="a"}', values: 0x2 3x17}
    promql_expr_test:
      - {expr: *firing, eval_time: 7m, exp_samples: []}
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="RsfuNoRegionFailoverCapacity"}', value: 1}
          - {labels: '{alertname="RsfuRoomsDisplaced"}', value: 1}

  - name: a full and unsettled cell beside an empty one that does not reach it
    interval: 1m
    input_series:
      - {series: 'rsfu_ready{instance="a", cell="full"}', values: 1x15}
      - {series: 'rsfu_capacity{instance="a", cell="full"}', values: 100x15}
      - {series: 'rsfu_load{instance="a", cell="full"}', values: 50x15}
      - {series: 'rsfu_cell_settled{instance="a", cell="full"}', values: 0x15}
      - {series: 'rsfu_ready{instance="b", cell="empty"}', values: 1x15}
      - {series: 'rsfu_capacity{instance="b", cell="empty"}', values: 100x15}
      - {series: 'rsfu_unreachable_cells{instance="b", cell="empty"}', values: 1x15}
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="RsfuNoFailoverCapacity"}', value: 1}
          - {labels: '{alertname="RsfuCellUnsettled"}', value: 1}
          - {labels: '{alertname="RsfuCellUnreachable"}', value: 1}

  - name: a load that survives a node but not its host or zone
    interval: 1m
    input_series:
      - {series: 'rsfu_ready{instance="a"}', values: 1x15}
      - {series: 'rsfu_capacity{instance="a"}', values: 100x15}
      - {series: 'rsfu_node_info{instance="a", node_host="large", node_zone="large"}', values: 1x15}
      - {series: 'rsfu_ready{instance="b"}', values: 1x15}
      - {series: 'rsfu_capacity{instance="b"}', values: 100x15}
      - {series: 'rsfu_node_info{instance="b", node_host="large", node_zone="large"}', values: 1x15}
      - {series: 'rsfu_ready{instance="c"}', values: 1x15}
      - {series: 'rsfu_capacity{instance="c"}', values: 100x15}
      - {series: 'rsfu_node_info{instance="c", node_host="small", node_zone="small"}', values: 1x15}
      - {series: 'rsfu_load{instance="a"}', values: 100x7 101x7}
    promql_expr_test:
      - {expr: *firing, eval_time: 7m, exp_samples: []}
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="RsfuNoZoneFailoverCapacity"}', value: 1}
          - {labels: '{alertname="RsfuNoHostFailoverCapacity"}', value: 1}
