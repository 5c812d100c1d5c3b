# Prometheus alert rules for symblock. docs/monitoring.md says what to do about each.
groups:
  - name: symblock-data
    rules:
      - alert: SymblockDataLost
        expr: max by (cluster) (symblock_cluster_slices{state="lost"}) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} slices lost every copy of some data. Run 'symblock recover'."
      - alert: SymblockSlicesOffline
        expr: max by (cluster) (symblock_cluster_slices{state=~"without_home|pool_offline"}) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Requests to {{ $value }} slices wait. 'symblock status' names the nodes to start."
      - alert: SymblockRequestsFail
        expr: >-
          increase(symblock_no_space_requests_total[5m])
          + increase(symblock_lost_data_requests_total[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "Requests fail at {{ $labels.node }}: the pool is full, or data is lost."
      - alert: SymblockRequestsStalled
        expr: symblock_stalled_requests > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Requests get no reply at {{ $labels.node }}."
      - alert: SymblockSingleCopyData
        expr: sum by (cluster) (symblock_single_copy_bytes) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanize1024 }}B of acknowledged writes are in one cache only."
      - alert: SymblockDestageOverdue
        expr: sum by (cluster) (symblock_overdue_bytes) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanize1024 }}B of acknowledged writes are not on disk in time."
      - alert: SymblockRedundancyReduced
        expr: >-
          max by (cluster) (symblock_cluster_slices{state=~"unmirrored|pool_degraded"}) > 0
          unless max by (cluster) (symblock_cluster_stopped) == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} slices lack a mirror or a pool replica."
      - alert: SymblockClusterStopped
        expr: max by (cluster) (symblock_cluster_stopped) == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Every write waits for the pool until 'symblock cluster resume'."
      - alert: SymblockUnrepairableBlocks
        expr: increase(symblock_pool_unrepairable_blocks_total[1h]) > 0 or symblock_pool_damaged_shards > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} has damaged blocks without an intact replica."
      - alert: SymblockUnrepairableCacheBlocks
        expr: increase(symblock_cache_unrepairable_blocks_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} has dirty blocks that are damaged in every cache."
      - alert: SymblockDamagedBlocks
        expr: >-
          increase(symblock_cache_repaired_blocks_total[1h]) > 0
          or increase(symblock_damaged_messages_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "The memory or a link of {{ $labels.node }} corrupts data."
      - alert: SymblockDiskErrors
        expr: >-
          increase(symblock_pool_disk_errors_total[1h])
          + increase(symblock_pool_repaired_blocks_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.node }} fails or corrupts data."
      - alert: SymblockDiskStalled
        expr: symblock_disk_stalled == 1
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.node }} makes no progress."

  - name: symblock-nodes
    rules:
      - alert: SymblockTargetDown
        expr: up{job="symblock"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."
      - alert: SymblockNoController
        # A target that is down has only `up`, so its earlier samples name its cluster.
        expr: >-
          (max by (cluster) (symblock_node_info
            or (last_over_time(symblock_node_info[6h]) and on (job, instance) up == 0))
          unless max by (cluster) (symblock_cluster_health))
          or on () max(up{job="symblock"}) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No controller that is up answers scrapes."
      - alert: SymblockNodesDown
        expr: max by (cluster, role) (symblock_cluster_nodes{state="down"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} {{ $labels.role }} nodes are down."
      - alert: SymblockEtcdUnavailable
        expr: avg by (cluster) (symblock_etcd_available) < 0.5
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Most nodes cannot use etcd, so no takeover is possible."
      - alert: SymblockResourceShortage
        expr: symblock_resource_shortage == 1
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} is out of a local resource, which its log names."
      - alert: SymblockEtcdMemberDown
        expr: avg by (cluster, member) (symblock_etcd_member_up) <= 0.5
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "etcd member {{ $labels.member }} is not part of a quorum."
      - alert: SymblockCacheFileDeleted
        expr: symblock_cache_file_deleted == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The cache file of {{ $labels.node }} was deleted."
      - alert: SymblockNodeSlow
        expr: symblock_node_draining{reason="slow"} == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} was drained because it is slow."
      - alert: SymblockSlowNodeNotDrained
        expr: symblock_undrained_slow_node == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.slow_node }} is slow, and cannot be drained."

  - name: symblock-capacity
    rules:
      - alert: SymblockRebuildBlocked
        expr: max by (cluster) (symblock_cluster_blocked_rebuild_bytes) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Redundancy cannot return: the pool nodes lack {{ $value | humanize1024 }}B."
      - record: symblock:pool_used_share:ratio
        expr: >-
          sum by (cluster) (symblock_pool_used_bytes)
          / max by (cluster) (symblock_cluster_usable_bytes * symblock_cluster_pool_replicas)
      - alert: SymblockPoolAboveUsableCapacity
        expr: symblock:pool_used_share:ratio > 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The pool holds {{ $value | humanizePercentage }} of what it can rebuild after a failure."
      - alert: SymblockPoolFillingUp
        expr: >-
          symblock:pool_used_share:ratio > 0.5
          and predict_linear(symblock:pool_used_share:ratio[1h], 24 * 3600) > 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "At this rate, the pool exceeds its usable capacity within a day."
      - alert: SymblockPoolSpaceLow
        expr: symblock_pool_used_bytes / symblock_pool_capacity_bytes > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} is {{ $value | humanizePercentage }} full."
      - alert: SymblockPoolAlmostFull
        expr: symblock_pool_used_bytes / symblock_pool_capacity_bytes > 0.9
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} is {{ $value | humanizePercentage }} full. Writes fail once it is full."
      - alert: SymblockPoolFull
        expr: symblock_pool_full_shards > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} is full. Writes to unallocated blocks fail."
      # Only controllers that are meant to serve count, and only above 1,000 requests/s each.
      - record: symblock:serving_host_operations:rate5m
        expr: >-
          rate(symblock_host_operations_total[5m])
          unless on (cluster, node) (symblock_node_draining == 1 or symblock_node_admitted == 0)
      - alert: SymblockLoadImbalance
        expr: >-
          max by (cluster) (symblock:serving_host_operations:rate5m)
          / (avg by (cluster) (symblock:serving_host_operations:rate5m) > 1000) > 1.25
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The busiest controller has {{ $value | humanize }} times the mean load."
      - alert: SymblockSessionsAlmostFull
        expr: max by (cluster) (symblock_cluster_sessions) > 12288
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Three quarters of the sessions are open. See 'symblock session list'."
      - alert: SymblockScheduleBehind
        expr: >
          max by (cluster, state)
          (symblock_cluster_schedules{state=~"behind|incomplete|lagging"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Snapshot schedules are {{ $labels.state }}. See 'symblock schedule list'."
      - alert: SymblockRollbackUnfinished
        expr: max by (cluster) (symblock_cluster_rollback_volumes) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Volumes are still closed for a rollback. See 'symblock status'."
      - alert: SymblockShardSaturated
        expr: max by (cluster, node) (rate(symblock_shard_busy_seconds_total[5m])) > 0.9
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A shard of {{ $labels.node }} is {{ $value | humanizePercentage }} busy."
      - alert: SymblockLatencyHigh
        expr: >-
          histogram_quantile(0.99, sum by (cluster, node, le)
            (rate(symblock_request_duration_seconds_bucket[5m]))) > 0.02
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The 99th percentile of latency on {{ $labels.node }} is above 20 ms."
      - alert: SymblockHostErrors
        expr: increase(symblock_nbd_errors_total[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "NBD requests through {{ $labels.node }} fail."
