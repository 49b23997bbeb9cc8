# Run with "promtool test rules alerts_test.yml".
rule_files: [alerts.yml]
evaluation_interval: 1m

tests:
  - name: a healthy cluster raises no alert
    interval: 1m
    input_series:
      - {series: 'up{job="tidemark", instance="a"}', values: 1x90}
      - {series: 'tidemark_live{instance="a"}', values: 1x90}
      - {series: 'tidemark_system_leader{instance="a"}', values: 1x90}
      - {series: 'tidemark_system_leader{instance="b"}', values: 0x90}
      - {series: 'tidemark_unavailable_ranges{instance="a"}', values: 0x90}
      - {series: 'tidemark_under_replicated_ranges{instance="a"}', values: 0x90}
      - {series: 'tidemark_closed_timestamp_lag_seconds_bucket{region="eu", le="3"}', values: 0+995x90}
      - {series: 'tidemark_closed_timestamp_lag_seconds_count{region="eu"}', values: 0+1000x90}
      - {series: 'tidemark_clock_healthy{instance="a"}', values: 1x90}
      - {series: 'tidemark_disk_available_bytes{instance="a"}', values: 50x90}
      - {series: 'tidemark_disk_total_bytes{instance="a"}', values: 100x90}
      - {series: 'tidemark_disk_low{instance="a"}', values: 0x90}
      - {series: 'tidemark_degraded{instance="a", cause="sync"}', values: 0x90}
      - {series: 'tidemark_disk_stalled{instance="a"}', values: 0x90}
      - {series: 'tidemark_engine_overloaded{instance="a"}', values: 0x90}
      - {series: 'tidemark_certificate_expiration_timestamp_seconds{instance="a"}', values: 30000000x90}
      - {series: 'tidemark_last_backup_age_seconds{instance="a"}', values: 86400x90}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 80m, exp_samples: []}

  - name: each fault raises its alert
    interval: 1m
    input_series:
      - {series: 'up{job="tidemark", instance="a"}', values: 0x90}
      - {series: 'tidemark_live{instance="b"}', values: 0x90}
      - {series: 'tidemark_system_leader{instance="b"}', values: 0x90}
      - {series: 'tidemark_unavailable_ranges{instance="b"}', values: 2x90}
      - {series: 'tidemark_under_replicated_ranges{instance="b"}', values: 9x90}
      # Prometheus 3 stores the bound "3" as "3.0".
      - {series: 'tidemark_closed_timestamp_lag_seconds_bucket{region="eu", le="3.0"}', values: 0+980x90}
      - {series: 'tidemark_closed_timestamp_lag_seconds_count{region="eu"}', values: 0+1000x90}
      - {series: 'tidemark_clock_healthy{instance="b"}', values: 0x90}
      - {series: 'tidemark_disk_available_bytes{instance="b"}', values: 1x90}
      - {series: 'tidemark_disk_total_bytes{instance="b"}', values: 100x90}
      - {series: 'tidemark_disk_low{instance="b"}', values: 1x90}
      - {series: 'tidemark_degraded{instance="b", cause="sync"}', values: 1x90}
      - {series: 'tidemark_disk_stalled{instance="b"}', values: 1x90}
      - {series: 'tidemark_engine_overloaded{instance="b"}', values: 1x90}
      - {series: 'tidemark_certificate_expiration_timestamp_seconds{instance="b"}', values: 1000000x90}
      - {series: 'tidemark_last_backup_age_seconds{instance="b"}', values: 90001x90}
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 80m
        exp_samples: [{labels: "{}", value: 14}]

  - name: a cluster without any backup raises an alert
    interval: 1m
    input_series:
      - {series: 'tidemark_system_leader{instance="a"}', values: 1x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples: [{labels: '{alertname="TidemarkBackupOverdue"}', value: 1}]

  - name: a node that waits at its start, without state metrics, raises alerts
    interval: 1m
    input_series:
      - {series: 'up{job="tidemark", instance="a"}', values: 1x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="TidemarkNodeNotLive"}', value: 1}
          - {labels: '{alertname="TidemarkNoSystemLeader"}', value: 1}
