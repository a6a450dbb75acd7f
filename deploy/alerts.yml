# Alerts for Prometheus. A "page" needs someone now, and a "ticket" can wait for the morning.
groups:
  - name: ledgerline
    rules:
      - alert: LedgerlineNoNodeIsReady
        expr: max by (job) (ledgerline_ready) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "No node is ready, so the cluster may serve nothing."
          runbook: docs/RECOVERY.md#the-cluster-waits-after-a-restart
      - alert: LedgerlineShardsUnavailable
        expr: max by (job) (ledgerline_cluster_unavailable_shards) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} shards have lost most of their copies, and statements that need them fail."
          runbook: docs/RECOVERY.md#several-nodes-are-down
      - alert: LedgerlineNodeUnreachable
        expr: up{job="ledgerline"} == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          runbook: docs/RECOVERY.md#a-node-is-down
      - alert: LedgerlineNodeNotReady
        expr: ledgerline_ready == 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has no lease, or is still catching up."
          runbook: docs/RECOVERY.md#a-node-is-down
      - alert: LedgerlineShardsUnderReplicated
        expr: max by (job) (ledgerline_cluster_under_replicated_shards) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} shards lack a copy. Do not restart another node."
          runbook: docs/RECOVERY.md#a-node-is-down
      - alert: LedgerlineDiskFull
        expr: ledgerline_disk_free_bytes < ledgerline_disk_reserve_bytes
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The disk of {{ $labels.instance }} is full."
          runbook: docs/RECOVERY.md#a-disk-is-full
      - alert: LedgerlineDiskFilling
        expr: predict_linear(ledgerline_disk_free_bytes[1h], 6 * 3600) < ledgerline_disk_reserve_bytes
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "The disk of {{ $labels.instance }} will be full within six hours."
          runbook: docs/RECOVERY.md#a-disk-is-full
      - alert: LedgerlineReplicaBroken
        expr: ledgerline_replica_broken > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has replicas that cannot apply their logs."
          runbook: docs/RECOVERY.md#a-disk-is-lost-or-corrupt
      - alert: LedgerlineCorruptionOrBug
        expr: sum by (job, instance) (increase(ledgerline_sql_errors_total{sqlstate=~"XX.*"}[10m])) > 0 or sum by (job, instance) (ledgerline_sql_errors_total{sqlstate=~"XX.*"} unless ledgerline_sql_errors_total offset 10m) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has given a client an error of the class XX."
          runbook: docs/RECOVERY.md#a-disk-is-lost-or-corrupt
      - alert: LedgerlineOverloaded
        expr: sum by (job, instance) (rate(ledgerline_sql_errors_total{sqlstate=~"53000|53200"}[5m])) > 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} refuses statements for want of CPU or memory."
          runbook: docs/RECOVERY.md#statements-are-slow-or-stuck
      - alert: LedgerlineLockQueue
        expr: ledgerline_shard_lock_waiters > 50
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} requests wait for locks on {{ $labels.instance }}."
          runbook: docs/RECOVERY.md#statements-are-slow-or-stuck
      - alert: LedgerlineSlowDisk
        expr: histogram_quantile(0.99, rate(ledgerline_raftlog_sync_seconds_bucket[5m])) > 0.25
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The log of {{ $labels.instance }} takes over 250 ms to sync."
          runbook: docs/RECOVERY.md#statements-are-slow-or-stuck
      - alert: LedgerlineClockContradicted
        expr: increase(ledgerline_clock_contradictions_total[10m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has found its clock behind, which delays statements. Was the machine frozen?"
          runbook: docs/RECOVERY.md#a-node-is-down
      - alert: LedgerlineCertificateExpiring
        expr: (ledgerline_certificate_expiry_timestamp_seconds > 0) - time() < 30 * 86400
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days."
          runbook: docs/RECOVERY.md#a-certificate-is-expiring
      - alert: LedgerlineLoginsFailing
        expr: sum by (job) (rate(ledgerline_login_failures_total[5m])) > 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Something keeps trying wrong passwords. The logs say from where."
          runbook: docs/RECOVERY.md#a-password-is-lost
