# promtool test rules deploy/alerts_test.yml
rule_files: [alerts.yml]
tests:
  - name: a healthy cluster without certificates raises nothing
    interval: 1m
    input_series:
      - {series: 'up{job="ledgerline", instance="a"}', values: 1x120}
      - {series: 'ledgerline_ready{job="ledgerline", instance="a"}', values: 1x120}
      - {series: 'ledgerline_certificate_expiry_timestamp_seconds{job="ledgerline", instance="a"}', values: 0x120}
      - {series: 'ledgerline_disk_free_bytes{job="ledgerline", instance="a"}', values: 9000x120}
      - {series: 'ledgerline_disk_reserve_bytes{job="ledgerline", instance="a"}', values: 500x120}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 2h, exp_samples: []}
  - name: a node dies, and another reports a corrupt file for the first time
    interval: 1m
    input_series:
      - {series: 'up{job="ledgerline", instance="a"}', values: 1 0x30}
      - {series: 'ledgerline_cluster_under_replicated_shards{job="ledgerline", instance="b"}', values: 0 12x30}
      - {series: 'ledgerline_sql_errors_total{job="ledgerline", instance="b", sqlstate="XX001"}', values: _x15 1x15}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="LedgerlineNodeUnreachable"}', value: 1}
          - {labels: '{alertname="LedgerlineShardsUnderReplicated"}', value: 1}
          - {labels: '{alertname="LedgerlineCorruptionOrBug"}', value: 1}
