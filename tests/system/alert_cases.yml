# For `promtool test rules`. Each alert has a time at which it is silent, and one at which it fires.
rule_files: [../../packaging/monitoring/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - series: symblock_cluster_slices{cluster="c",node="a",state="lost"}
        values: 0x4 3x30
    alert_rule_test:
      - {alertname: SymblockDataLost, eval_time: 4m}
      - alertname: SymblockDataLost
        eval_time: 6m
        exp_alerts:
          - exp_labels: {cluster: c, severity: critical}
            exp_annotations:
              summary: "3 slices lost every copy of some data. Run 'symblock recover'."

  - interval: 1m
    input_series:
      - series: symblock_cluster_slices{cluster="c",node="a",state="without_home"}
        values: 0 9 0 0 7x30
      - series: symblock_cluster_slices{cluster="c",node="b",state="without_home"}
        values: 0 9 0 0 7x30
    alert_rule_test:
      - {alertname: SymblockSlicesOffline, eval_time: 1m}
      - alertname: SymblockSlicesOffline
        eval_time: 6m
        exp_alerts:
          - exp_labels: {cluster: c, severity: critical}
            exp_annotations:
              summary: "Requests to 7 slices wait. 'symblock status' names the nodes to start."

  - interval: 1m
    input_series:
      - series: symblock_single_copy_bytes{cluster="c",node="a"}
        values: 0 4096 0 1048576x30
      - series: symblock_single_copy_bytes{cluster="c",node="b"}
        values: 0 0 0 1048576x30
    alert_rule_test:
      - {alertname: SymblockSingleCopyData, eval_time: 1m}
      - alertname: SymblockSingleCopyData
        eval_time: 6m
        exp_alerts:
          - exp_labels: {cluster: c, severity: critical}
            exp_annotations:
              summary: "2MiB of acknowledged writes are in one cache only."

  - interval: 1m
    input_series:
      - series: symblock_overdue_bytes{cluster="c",node="a"}
        values: 0 4096 0 1048576x30
    alert_rule_test:
      - {alertname: SymblockDestageOverdue, eval_time: 1m}
      - alertname: SymblockDestageOverdue
        eval_time: 6m
        exp_alerts:
          - exp_labels: {cluster: c, severity: warning}
            exp_annotations:
              summary: "1MiB of acknowledged writes are not on disk in time."

  - interval: 1m
    input_series:
      - series: symblock_cluster_slices{cluster="c",node="a",state="unmirrored"}
        values: 5x40
      - series: symblock_cluster_stopped{cluster="c",node="a"}
        values: 1x14 0x25
    alert_rule_test:
      - {alertname: SymblockRedundancyReduced, eval_time: 14m}
      - alertname: SymblockRedundancyReduced
        eval_time: 30m
        exp_alerts:
          - exp_labels: {cluster: c, severity: warning}
            exp_annotations:
              summary: "5 slices lack a mirror or a pool replica."

  - interval: 1m
    input_series:
      - series: symblock_cluster_stopped{cluster="c",node="a"}
        values: 1x30
    alert_rule_test:
      - {alertname: SymblockClusterStopped, eval_time: 10m}
      - alertname: SymblockClusterStopped
        eval_time: 20m
        exp_alerts:
          - exp_labels: {cluster: c, severity: warning}
            exp_annotations:
              summary: "Every write waits for the pool until 'symblock cluster resume'."

  - interval: 1m
    input_series:
      - series: symblock_pool_unrepairable_blocks_total{cluster="c",node="p"}
        values: 0x4 1x30
    alert_rule_test:
      - {alertname: SymblockUnrepairableBlocks, eval_time: 4m}
      - alertname: SymblockUnrepairableBlocks
        eval_time: 10m
        exp_alerts:
          - exp_labels: {cluster: c, node: p, severity: critical}
            exp_annotations:
              summary: "p has damaged blocks without an intact replica."

  - interval: 1m
    input_series:
      - series: symblock_pool_damaged_shards{cluster="c",node="p"}
        values: 1x90 0x10
    alert_rule_test:
      - alertname: SymblockUnrepairableBlocks
        eval_time: 80m
        exp_alerts:
          - exp_labels: {cluster: c, node: p, severity: critical}
            exp_annotations:
              summary: "p has damaged blocks without an intact replica."
      - {alertname: SymblockUnrepairableBlocks, eval_time: 95m}

  - interval: 1m
    input_series:
      - series: symblock_pool_disk_errors_total{cluster="c",node="p"}
        values: 0x30
      - series: symblock_pool_repaired_blocks_total{cluster="c",node="p"}
        values: 0x4 1x30
    alert_rule_test:
      - {alertname: SymblockDiskErrors, eval_time: 4m}
      - alertname: SymblockDiskErrors
        eval_time: 10m
        exp_alerts:
          - exp_labels: {cluster: c, node: p, severity: warning}
            exp_annotations:
              summary: "The disk of p fails or corrupts data."

  - interval: 1m
    input_series:
      - series: symblock_disk_stalled{cluster="c",node="p"}
        values: 0x4 1x30
    alert_rule_test:
      - {alertname: SymblockDiskStalled, eval_time: 4m}
      - alertname: SymblockDiskStalled
        eval_time: 10m
        exp_alerts:
          - exp_labels: {cluster: c, node: p, severity: critical}
            exp_annotations:
              summary: "The disk of p makes no progress."

  - interval: 1m
    input_series:
      - series: up{job="symblock",instance="a"}
        values: 1 0x30
      - series: up{job="other",instance="b"}
        values: 0x30
    alert_rule_test:
      - {alertname: SymblockTargetDown, eval_time: 4m}
      - alertname: SymblockTargetDown
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: symblock, instance: a, severity: warning}
            exp_annotations:
              summary: "a does not answer scrapes."

  - interval: 1m
    input_series:
      - series: symblock_node_info{cluster="c",node="p"}
        values: 1x30
      - series: symblock_cluster_health{cluster="c",node="a"}
        values: 0x4 stale
    alert_rule_test:
      - {alertname: SymblockNoController, eval_time: 4m}
      - alertname: SymblockNoController
        eval_time: 10m
        exp_alerts:
          - exp_labels: {cluster: c, severity: critical}
            exp_annotations:
              summary: "No controller that is up answers scrapes."

  # Every target of cluster c goes down, and later every target of the job.
  - interval: 1m
    input_series:
      - series: symblock_node_info{cluster="c",job="symblock",instance="a"}
        values: 1x4 stale
      - series: symblock_cluster_health{cluster="c",job="symblock",instance="a"}
        values: 0x4 stale
      - series: up{job="symblock",instance="a"}
        values: 1x4 0x420
      - series: up{job="symblock",instance="b"}
        values: 1x20 0x400
    alert_rule_test:
      - {alertname: SymblockNoController, eval_time: 4m}
      - alertname: SymblockNoController
        eval_time: 7m
        exp_alerts:
          - exp_labels: {cluster: c, severity: critical}
            exp_annotations:
              summary: "No controller that is up answers scrapes."
      - alertname: SymblockNoController
        eval_time: 7h
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: "No controller that is up answers scrapes."

  - interval: 1m
    input_series:
      - series: symblock_cluster_nodes{cluster="c",node="a",role="pool",state="down"}
        values: 0 2x30
    alert_rule_test:
      - {alertname: SymblockNodesDown, eval_time: 4m}
      - alertname: SymblockNodesDown
        eval_time: 10m
        exp_alerts:
          - exp_labels: {cluster: c, role: pool, severity: warning}
            exp_annotations:
              summary: "2 pool nodes are down."

  - interval: 1m
    input_series:
      - series: symblock_etcd_available{cluster="c",node="a"}
        values: 0x30
      - series: symblock_etcd_available{cluster="c",node="b"}
        values: 1x4 0x30
    alert_rule_test:
      - {alertname: SymblockEtcdUnavailable, eval_time: 4m}
      - alertname: SymblockEtcdUnavailable
        eval_time: 10m
        exp_alerts:
          - exp_labels: {cluster: c, severity: critical}
            exp_annotations:
              summary: "Most nodes cannot use etcd, so no takeover is possible."

  - interval: 1m
    input_series:
      - series: symblock_etcd_member_up{cluster="c",node="a",member="m"}
        values: 1x4 0x30
      - series: symblock_etcd_member_up{cluster="c",node="a",member="n"}
        values: 1x30
    alert_rule_test:
      - {alertname: SymblockEtcdMemberDown, eval_time: 6m}
      - alertname: SymblockEtcdMemberDown
        eval_time: 10m
        exp_alerts:
          - exp_labels: {cluster: c, member: m, severity: warning}
            exp_annotations:
              summary: "etcd member m is not part of a quorum."

  - interval: 1m
    input_series:
      - series: symblock_cache_file_deleted{cluster="c",node="a"}
        values: 0x4 1x30
    alert_rule_test:
      - {alertname: SymblockCacheFileDeleted, eval_time: 4m}
      - alertname: SymblockCacheFileDeleted
        eval_time: 10m
        exp_alerts:
          - exp_labels: {cluster: c, node: a, severity: warning}
            exp_annotations:
              summary: "The cache file of a was deleted."

  - interval: 1m
    input_series:
      - series: symblock_node_draining{cluster="c",node="a",reason="slow"}
        values: 0x4 1x30
      - series: symblock_node_draining{cluster="c",node="b",reason="administrator"}
        values: 1x30
      - series: symblock_undrained_slow_node{cluster="c",node="b",slow_node="p"}
        values: 1x30
    alert_rule_test:
      - {alertname: SymblockNodeSlow, eval_time: 4m}
      - alertname: SymblockNodeSlow
        eval_time: 10m
        exp_alerts:
          - exp_labels: {cluster: c, node: a, reason: slow, severity: warning}
            exp_annotations:
              summary: "a was drained because it is slow."
      - alertname: SymblockSlowNodeNotDrained
        eval_time: 10m
        exp_alerts:
          - exp_labels: {cluster: c, node: b, slow_node: p, severity: warning}
            exp_annotations:
              summary: "p is slow, and cannot be drained."

  - interval: 1m
    input_series:
      - series: symblock_pool_used_bytes{cluster="c",node="p"}
        values: 80x9 85x30
      - series: symblock_pool_capacity_bytes{cluster="c",node="p"}
        values: 100x40
    alert_rule_test:
      - {alertname: SymblockPoolSpaceLow, eval_time: 9m}
      - alertname: SymblockPoolSpaceLow
        eval_time: 20m
        exp_alerts:
          - exp_labels: {cluster: c, node: p, severity: warning}
            exp_annotations:
              summary: "p is 85% full."

  - interval: 1m
    input_series:
      - series: symblock_pool_used_bytes{cluster="c",node="p"}
        values: 85x9 95x30
      - series: symblock_pool_capacity_bytes{cluster="c",node="p"}
        values: 100x40
    alert_rule_test:
      - {alertname: SymblockPoolAlmostFull, eval_time: 9m}
      - alertname: SymblockPoolAlmostFull
        eval_time: 20m
        exp_alerts:
          - exp_labels: {cluster: c, node: p, severity: critical}
            exp_annotations:
              summary: "p is 95% full. Writes fail once it is full."

  - interval: 1m
    input_series:
      - series: symblock_cluster_blocked_rebuild_bytes{cluster="c",node="a"}
        values: 0x9 2097152x30
    alert_rule_test:
      - {alertname: SymblockRebuildBlocked, eval_time: 12m}
      - alertname: SymblockRebuildBlocked
        eval_time: 20m
        exp_alerts:
          - exp_labels: {cluster: c, severity: critical}
            exp_annotations:
              summary: "Redundancy cannot return: the pool nodes lack 2MiB."

  - interval: 1m
    input_series:
      - series: symblock_pool_used_bytes{cluster="c",node="p"}
        values: 60x120 60+1x99 160x60
      - series: symblock_pool_used_bytes{cluster="c",node="q"}
        values: 60x300
      - series: symblock_cluster_usable_bytes{cluster="c",node="a"}
        values: 100x300
      - series: symblock_cluster_pool_replicas{cluster="c",node="a"}
        values: 2x300
    alert_rule_test:
      - {alertname: SymblockPoolFillingUp, eval_time: 120m}
      - alertname: SymblockPoolFillingUp
        eval_time: 200m
        exp_alerts:
          - exp_labels: {cluster: c, severity: warning}
            exp_annotations:
              summary: "At this rate, the pool exceeds its usable capacity within a day."
      - {alertname: SymblockPoolAboveUsableCapacity, eval_time: 200m}
      - alertname: SymblockPoolAboveUsableCapacity
        eval_time: 250m
        exp_alerts:
          - exp_labels: {cluster: c, severity: warning}
            exp_annotations:
              summary: "The pool holds 110% of what it can rebuild after a failure."

  - interval: 1m
    input_series:
      - series: symblock_pool_full_shards{cluster="c",node="p"}
        values: 0x9 1x5
    alert_rule_test:
      - {alertname: SymblockPoolFull, eval_time: 9m}
      - alertname: SymblockPoolFull
        eval_time: 11m
        exp_alerts:
          - exp_labels: {cluster: c, node: p, severity: critical}
            exp_annotations:
              summary: "p is full. Writes to unallocated blocks fail."

  - interval: 1m
    input_series:
      - series: symblock_host_operations_total{cluster="c",node="a"}
        values: 0+600000x60
      - series: symblock_host_operations_total{cluster="c",node="b"}
        values: 0+600000x60
      - series: symblock_host_operations_total{cluster="c",node="d"}
        values: 0x60
      - series: symblock_node_draining{cluster="c",node="d",reason="administrator"}
        values: 1x20 0x40
      - series: symblock_host_operations_total{cluster="idle",node="a"}
        values: 0+600x60
      - series: symblock_host_operations_total{cluster="idle",node="b"}
        values: 0x60
    alert_rule_test:
      - {alertname: SymblockLoadImbalance, eval_time: 20m}
      - alertname: SymblockLoadImbalance
        eval_time: 40m
        exp_alerts:
          - exp_labels: {cluster: c, severity: warning}
            exp_annotations:
              summary: "The busiest controller has 1.5 times the mean load."

  - interval: 1m
    input_series:
      - series: symblock_cache_unrepairable_blocks_total{cluster="c",node="a"}
        values: 0x4 2x30
    alert_rule_test:
      - {alertname: SymblockUnrepairableCacheBlocks, eval_time: 4m}
      - alertname: SymblockUnrepairableCacheBlocks
        eval_time: 6m
        exp_alerts:
          - exp_labels: {cluster: c, node: a, severity: critical}
            exp_annotations:
              summary: "a has dirty blocks that are damaged in every cache."

  - interval: 1m
    input_series:
      - series: symblock_damaged_messages_total{cluster="c",node="a"}
        values: 0x4 2x30
      - series: symblock_cache_repaired_blocks_total{cluster="c",node="a"}
        values: 0x34
    alert_rule_test:
      - {alertname: SymblockDamagedBlocks, eval_time: 4m}
      - alertname: SymblockDamagedBlocks
        eval_time: 6m
        exp_alerts:
          - exp_labels: {cluster: c, node: a, severity: warning}
            exp_annotations:
              summary: "The memory or a link of a corrupts data."

  - interval: 1m
    input_series:
      - series: symblock_no_space_requests_total{cluster="c",node="a"}
        values: 0x4 2x30
      - series: symblock_lost_data_requests_total{cluster="c",node="a"}
        values: 0x34
    alert_rule_test:
      - {alertname: SymblockRequestsFail, eval_time: 4m}
      - alertname: SymblockRequestsFail
        eval_time: 6m
        exp_alerts:
          - exp_labels: {cluster: c, node: a, severity: critical}
            exp_annotations:
              summary: "Requests fail at a: the pool is full, or data is lost."

  - interval: 1m
    input_series:
      - series: symblock_stalled_requests{cluster="c",node="a"}
        values: 0x4 2x30
    alert_rule_test:
      - {alertname: SymblockRequestsStalled, eval_time: 4m}
      - alertname: SymblockRequestsStalled
        eval_time: 7m
        exp_alerts:
          - exp_labels: {cluster: c, node: a, severity: critical}
            exp_annotations:
              summary: "Requests get no reply at a."

  - interval: 1m
    input_series:
      - series: symblock_resource_shortage{cluster="c",node="a"}
        values: 0x4 1x30
    alert_rule_test:
      - {alertname: SymblockResourceShortage, eval_time: 4m}
      - alertname: SymblockResourceShortage
        eval_time: 6m
        exp_alerts:
          - exp_labels: {cluster: c, node: a, severity: warning}
            exp_annotations:
              summary: "a is out of a local resource, which its log names."

  - interval: 1m
    input_series:
      - series: symblock_cluster_sessions{cluster="c",node="a"}
        values: 100x4 13000x30
    alert_rule_test:
      - {alertname: SymblockSessionsAlmostFull, eval_time: 4m}
      - alertname: SymblockSessionsAlmostFull
        eval_time: 25m
        exp_alerts:
          - exp_labels: {cluster: c, severity: warning}
            exp_annotations:
              summary: "Three quarters of the sessions are open. See 'symblock session list'."

  - interval: 1m
    input_series:
      - series: symblock_shard_busy_seconds_total{cluster="c",node="a",shard="0"}
        values: 0+57x30
      - series: symblock_shard_busy_seconds_total{cluster="c",node="b",shard="0"}
        values: 0+30x30
    alert_rule_test:
      - {alertname: SymblockShardSaturated, eval_time: 5m}
      - alertname: SymblockShardSaturated
        eval_time: 20m
        exp_alerts:
          - exp_labels: {cluster: c, node: a, severity: warning}
            exp_annotations:
              summary: "A shard of a is 95% busy."

  - interval: 1m
    input_series:
      - series: symblock_request_duration_seconds_bucket{cluster="c",node="a",le="0.016384"}
        values: 0+900x30
      - series: symblock_request_duration_seconds_bucket{cluster="c",node="a",le="0.032768"}
        values: 0+1000x30
      - series: symblock_request_duration_seconds_bucket{cluster="c",node="a",le="+Inf"}
        values: 0+1000x30
      - series: symblock_request_duration_seconds_bucket{cluster="c",node="b",le="0.016384"}
        values: 0+995x30
      - series: symblock_request_duration_seconds_bucket{cluster="c",node="b",le="0.032768"}
        values: 0+1000x30
      - series: symblock_request_duration_seconds_bucket{cluster="c",node="b",le="+Inf"}
        values: 0+1000x30
    alert_rule_test:
      - {alertname: SymblockLatencyHigh, eval_time: 5m}
      - alertname: SymblockLatencyHigh
        eval_time: 20m
        exp_alerts:
          - exp_labels: {cluster: c, node: a, severity: warning}
            exp_annotations:
              summary: "The 99th percentile of latency on a is above 20 ms."

  - interval: 1m
    input_series:
      - series: symblock_nbd_errors_total{cluster="c",node="h"}
        values: 0x4 2x30
    alert_rule_test:
      - {alertname: SymblockHostErrors, eval_time: 4m}
      - alertname: SymblockHostErrors
        eval_time: 6m
        exp_alerts:
          - exp_labels: {cluster: c, node: h, severity: critical}
            exp_annotations:
              summary: "NBD requests through h fail."

  - interval: 1m
    input_series:
      - series: symblock_cluster_schedules{cluster="c",node="a",state="all"}
        values: 2x30
      - series: symblock_cluster_schedules{cluster="c",node="a",state="behind"}
        values: 0x4 1x30
      - series: symblock_cluster_rollback_volumes{cluster="c",node="a"}
        values: 1x30
    alert_rule_test:
      - {alertname: SymblockScheduleBehind, eval_time: 8m}
      - alertname: SymblockScheduleBehind
        eval_time: 11m
        exp_alerts:
          - exp_labels: {cluster: c, state: behind, severity: warning}
            exp_annotations:
              summary: "Snapshot schedules are behind. See 'symblock schedule list'."
      - {alertname: SymblockRollbackUnfinished, eval_time: 11m}
      - alertname: SymblockRollbackUnfinished
        eval_time: 16m
        exp_alerts:
          - exp_labels: {cluster: c, severity: warning}
            exp_annotations:
              summary: "Volumes are still closed for a rollback. See 'symblock status'."

  - interval: 1m
    input_series:
      - series: symblock_cluster_schedules{cluster="c",node="a",state="lagging"}
        values: 0x4 1x30
    alert_rule_test:
      - {alertname: SymblockScheduleBehind, eval_time: 8m}
      - alertname: SymblockScheduleBehind
        eval_time: 11m
        exp_alerts:
          - exp_labels: {cluster: c, state: lagging, severity: warning}
            exp_annotations:
              summary: "Snapshot schedules are lagging. See 'symblock schedule list'."
