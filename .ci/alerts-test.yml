# Run with: promtool test rules .ci/alerts-test.yml
rule_files:
  - ../deploy/alerts.yml

tests:
  - name: a healthy cluster raises nothing
    interval: 1m
    input_series:
      - {series: 'up{job="skyway", shard="0", instance="a"}', values: 1x15}
      - {series: 'up{job="skyway", shard="0", instance="b"}', values: 1x15}
      - {series: 'up{job="skyway", shard="0", instance="c"}', values: 1x15}
      - {series: 'skyway_serving{job="skyway", shard="0", instance="a"}', values: 1x15}
      - {series: 'skyway_serving{job="skyway", shard="0", instance="b"}', values: 1x15}
      - {series: 'skyway_serving{job="skyway", shard="0", instance="c"}', values: 1x15}
    promql_expr_test:
      - expr: count by (alertname, severity, stream) (ALERTS{alertstate="firing"}) > bool 0
        eval_time: 15m
        exp_samples: []

  - name: a total outage is critical
    interval: 1m
    input_series:
      - {series: 'up{job="skyway", shard="0", instance="a"}', values: 1 0x14}
      - {series: 'up{job="skyway", shard="0", instance="b"}', values: 1 0x14}
      - {series: 'up{job="skyway", shard="0", instance="c"}', values: 1 0x14}
      - {series: 'skyway_serving{job="skyway", shard="0", instance="a"}', values: 1 stale}
      - {series: 'skyway_serving{job="skyway", shard="0", instance="b"}', values: 1 stale}
      - {series: 'skyway_serving{job="skyway", shard="0", instance="c"}', values: 1 stale}
    promql_expr_test:
      - expr: count by (alertname, severity, stream) (ALERTS{alertstate="firing"}) > bool 0
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="SkywayShardDown", severity="critical"}', value: 1}
          - {labels: '{alertname="SkywayNodeDown", severity="warning"}', value: 1}

  - name: nodes that all wait in recovery are critical
    interval: 1m
    input_series:
      - {series: 'up{job="skyway", shard="0", instance="a"}', values: 1x15}
      - {series: 'up{job="skyway", shard="0", instance="b"}', values: 1x15}
      - {series: 'up{job="skyway", shard="0", instance="c"}', values: 1x15}
      - {series: 'skyway_serving{job="skyway", shard="0", instance="a"}', values: 0x15}
      - {series: 'skyway_serving{job="skyway", shard="0", instance="b"}', values: 0x15}
      - {series: 'skyway_serving{job="skyway", shard="0", instance="c"}', values: 0x15}
    promql_expr_test:
      - expr: count by (alertname, severity, stream) (ALERTS{alertstate="firing"}) > bool 0
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="SkywayShardDown", severity="critical"}', value: 1}
          - {labels: '{alertname="SkywayMajorityAtRisk", severity="critical"}', value: 1}
          - {labels: '{alertname="SkywayNodeNotServing", severity="warning"}', value: 1}

  - name: a missing job is critical
    interval: 1m
    input_series:
      - {series: 'up{job="other"}', values: 1x15}
    promql_expr_test:
      - expr: count by (alertname, severity, stream) (ALERTS{alertstate="firing"}) > bool 0
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="SkywayNotScraped", severity="critical"}', value: 1}

  - name: a partitioned region is named, and its own view is ignored
    interval: 1m
    input_series:
      - {series: 'up{job="skyway", shard="0", instance="a"}', values: 1x15}
      - {series: 'up{job="skyway", shard="0", instance="b"}', values: 1x15}
      - {series: 'up{job="skyway", shard="0", instance="c"}', values: 1x15}
      - {series: 'skyway_serving{job="skyway", shard="0", instance="a"}', values: 1x15}
      - {series: 'skyway_serving{job="skyway", shard="0", instance="b"}', values: 1x15}
      - {series: 'skyway_serving{job="skyway", shard="0", instance="c"}', values: 0x15}
      - {series: 'skyway_voting{job="skyway", shard="0", instance="c"}', values: 1x15}
      - {series: 'skyway_majority_reachable{job="skyway", shard="0", instance="c"}', values: 0x15}
      - {series: 'skyway_stream_taken_over{job="skyway", shard="0", instance="a", stream="c"}', values: 1x15}
      - {series: 'skyway_stream_taken_over{job="skyway", shard="0", instance="c", stream="c"}', values: 0x15}
      - {series: 'skyway_stream_owner_timely{job="skyway", shard="0", instance="a", stream="c"}', values: 0x15}
      - {series: 'skyway_stream_owner_timely{job="skyway", shard="0", instance="c", stream="a"}', values: 0x15}
    promql_expr_test:
      - expr: count by (alertname, severity, stream) (ALERTS{alertstate="firing"}) > bool 0
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="SkywayMajorityAtRisk", severity="critical"}', value: 1}
          - {labels: '{alertname="SkywayNoMajority", severity="critical"}', value: 1}
          - {labels: '{alertname="SkywayNodeNotServing", severity="warning"}', value: 1}
          - {labels: '{alertname="SkywayPeerUnreachable", severity="warning", stream="c"}', value: 1}
          - {labels: '{alertname="SkywayStreamTakenOver", severity="warning", stream="c"}', value: 1}

  - name: a full disk is critical
    interval: 1m
    input_series:
      - {series: 'up{job="skyway", shard="0", instance="a"}', values: 1x15}
      - {series: 'skyway_serving{job="skyway", shard="0", instance="a"}', values: 1x15}
      - {series: 'skyway_disk_free_bytes{job="skyway", shard="0", instance="a"}', values: 5x15}
      - {series: 'skyway_disk_reserve_bytes{job="skyway", shard="0", instance="a"}', values: 10x15}
      - {series: 'skyway_disk_total_bytes{job="skyway", shard="0", instance="a"}', values: 100x15}
    promql_expr_test:
      - expr: count by (alertname, severity, stream) (ALERTS{alertstate="firing"}) > bool 0
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="SkywayDiskLow", severity="warning"}', value: 1}
          - {labels: '{alertname="SkywayDiskFull", severity="critical"}', value: 1}

  - name: a certificate with 20 days left is a warning
    interval: 1m
    input_series:
      - {series: 'up{job="skyway", shard="0", instance="a"}', values: 1x15}
      - {series: 'skyway_serving{job="skyway", shard="0", instance="a"}', values: 1x15}
      - {series: 'skyway_certificate_expiry_timestamp_seconds{job="skyway", shard="0", instance="a"}', values: 1728000x15}
    promql_expr_test:
      - expr: count by (alertname, severity, stream) (ALERTS{alertstate="firing"}) > bool 0
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="SkywayCertificateExpiring", severity="warning"}', value: 1}

  - name: a certificate with 2 days left is critical
    interval: 1m
    input_series:
      - {series: 'up{job="skyway", shard="0", instance="a"}', values: 1x15}
      - {series: 'skyway_serving{job="skyway", shard="0", instance="a"}', values: 1x15}
      - {series: 'skyway_certificate_expiry_timestamp_seconds{job="skyway", shard="0", instance="a"}', values: 172800x15}
    promql_expr_test:
      - expr: count by (alertname, severity, stream) (ALERTS{alertstate="firing"}) > bool 0
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="SkywayCertificateExpiring", severity="warning"}', value: 1}
          - {labels: '{alertname="SkywayCertificateExpiryImminent", severity="critical"}', value: 1}

  - name: stalled decisions, a blocked log and a clock lag are reported
    interval: 1m
    input_series:
      - {series: 'up{job="skyway", shard="0", instance="a"}', values: 1x15}
      - {series: 'skyway_serving{job="skyway", shard="0", instance="a"}', values: 1x15}
      - {series: 'skyway_voting{job="skyway", shard="0", instance="a"}', values: 1x15}
      - {series: 'skyway_decision_lag_seconds{job="skyway", shard="0", instance="a"}', values: 60x15}
      - {series: 'skyway_log_output_blocked{job="skyway", shard="0", instance="a"}', values: 1x15}
      - {series: 'skyway_clock_lag_seconds{job="skyway", shard="0", instance="a"}', values: 600x15}
    promql_expr_test:
      - expr: count by (alertname, severity, stream) (ALERTS{alertstate="firing"}) > bool 0
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="SkywayDecisionsStalled", severity="critical"}', value: 1}
          - {labels: '{alertname="SkywayLogOutputBlocked", severity="warning"}', value: 1}
          - {labels: '{alertname="SkywayClockLag", severity="warning"}', value: 1}

  - name: an old backup is reported, also after its host has vanished
    interval: 10m
    input_series:
      - {series: 'skyway_backup_timestamp_seconds{job="node", instance="b"}', values: 0x3 3600x3}
    promql_expr_test:
      - expr: count(ALERTS{alertname="SkywayBackupOld"})
        eval_time: 230m
        exp_samples: []
      - expr: count(ALERTS{alertname="SkywayBackupOld", alertstate="firing"})
        eval_time: 260m
        exp_samples:
          - {labels: '{}', value: 1}

  - name: damaged blocks are reported
    interval: 1m
    input_series:
      - {series: 'up{job="skyway", shard="0", instance="a"}', values: 1x15}
      - {series: 'skyway_serving{job="skyway", shard="0", instance="a"}', values: 1x15}
      - {series: 'skyway_repaired_blocks_total{job="skyway", shard="0", instance="a"}', values: 0x5 2x9}
      - {series: 'skyway_damaged_blocks{job="skyway", shard="0", instance="a"}', values: 1x15}
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"}) > bool 0
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="SkywayBlocksDamaged", severity="critical"}', value: 1}
          - {labels: '{alertname="SkywayBlocksRepaired", severity="warning"}', value: 1}

  - name: a host without BBR and UDP is reported
    interval: 1m
    input_series:
      - {series: 'up{job="skyway", shard="0", instance="a"}', values: 1x15}
      - {series: 'skyway_serving{job="skyway", shard="0", instance="a"}', values: 1x15}
      - {series: 'skyway_peer_tcp_links{job="skyway", shard="0", instance="a"}', values: 2x15}
      - {series: 'skyway_peer_bbr_available{job="skyway", shard="0", instance="a"}', values: 0x15}
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"}) > bool 0
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="SkywayBbrMissing", severity="warning"}', value: 1}
          - {labels: '{alertname="SkywayUdpBlocked", severity="warning"}', value: 1}
