# Prometheus alert rules for one cluster, scraped as in prometheus.yml.
groups:
  - name: skyway
    rules:
      - alert: SkywayShardDown
        expr: count by (shard) (up{job="skyway"}) unless on (shard) skyway_serving == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No node of shard {{ $labels.shard }} reports that it can decide a plan."
          description: "Run skyway cluster status. If the nodes serve, check the scrape token and the certificates."

      - alert: SkywayNotScraped
        expr: absent(up{job="skyway"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Prometheus has no target in the job skyway."
          description: "Repair the scrape configuration. No other Skyway alert can fire."

      - alert: SkywayNodeDown
        expr: up{job="skyway"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."
          description: "Start the node or restore its network. If all nodes are down at once, check the scrape token's expiry."

      - alert: SkywayNodeNotServing
        expr: skyway_serving == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} runs but does not serve."
          description: "Its /v1/health gives the reason."

      - alert: SkywayMajorityAtRisk
        expr: >-
          sum by (shard) (skyway_serving) <= floor(count by (shard) (up{job="skyway"}) / 2) + 1
          and sum by (shard) (skyway_serving) < count by (shard) (up{job="skyway"})
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Shard {{ $labels.shard }} has {{ $value }} serving nodes, and cannot lose another."
          description: "Stop any rolling restart, and bring the missing nodes back."

      - alert: SkywayNoMajority
        expr: skyway_majority_reachable == 0 and skyway_voting == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} reaches no majority and refuses new plans."
          description: "Restore its links to the other regions."

      - alert: SkywayDecisionsStalled
        expr: skyway_decision_lag_seconds > 10 and skyway_voting == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The decisions of {{ $labels.instance }} are {{ $value | humanizeDuration }} behind."
          description: "Check its CPU, its clock, and the streams' watermark lag."

      - alert: SkywayPeerUnreachable
        expr: count by (shard, stream) (skyway_stream_owner_timely == 0 and on (instance) skyway_serving == 1)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The node of {{ $labels.stream }} in shard {{ $labels.shard }} is unreachable or late for {{ $value }} peers."
          description: "Run skyway cluster status, and repair that node or its links."

      - alert: SkywayStreamTakenOver
        expr: max by (shard, stream) (skyway_stream_taken_over and on (instance) skyway_serving == 1) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A surrogate leads the stream of {{ $labels.stream }} in shard {{ $labels.shard }}."
          description: "That node is down, slow or cut off. Its clients wait for an extra hop."

      - alert: SkywayPlansRefused
        expr: rate(skyway_api_refused_submissions_total[5m]) > 0.01 * rate(skyway_api_submissions_total[5m])
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses over 1% of its plans."
          description: "It is overloaded, has no majority, or gets invalid plans. Check its HTTP responses by status."

      - alert: SkywayOutcomesUnknown
        expr: increase(skyway_api_unknown_outcomes_total[2m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps answering 504."
          description: "Check its links and disk. Clients must send those plans again."

      - alert: SkywayVerdictsSlow
        expr: histogram_quantile(0.99, rate(skyway_api_verdict_latency_seconds_bucket[5m])) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 time to a verdict at {{ $labels.instance }} is {{ $value | humanizeDuration }}."
          description: "Compare it with the floor in the console. Raise the threshold if the floor is over 120 ms."

      - alert: SkywayDiskSlow
        expr: rate(skyway_log_sync_seconds_total[5m]) / rate(skyway_log_syncs_total[5m]) > 0.02
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A log sync at {{ $labels.instance }} takes {{ $value | humanizeDuration }}."
          description: "Move the data directory to a faster or less busy disk."

      - alert: SkywayDiskLow
        expr: skyway_disk_free_bytes < 2 * skyway_disk_reserve_bytes or skyway_disk_free_bytes < 0.1 * skyway_disk_total_bytes
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanize1024 }}B of disk left."
          description: "Enlarge its disk. The other regions hold the same data, so check theirs too."

      - alert: SkywayDiskFull
        expr: skyway_disk_free_bytes < skyway_disk_reserve_bytes
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is using its disk reserve."
          description: "Enlarge its disk. The shard refuses new reservations once no majority has space."

      - alert: SkywayCertificateExpiring
        expr: skyway_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.certificate }} certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."
          description: "Run skyway reconfigure certificates, and copy the files to the nodes."

      - alert: SkywayCertificateExpiryImminent
        expr: skyway_certificate_expiry_timestamp_seconds - time() < 7 * 86400
        labels: {severity: critical}
        annotations:
          summary: "The {{ $labels.certificate }} certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."
          description: "Run skyway reconfigure certificates, and copy the files to the nodes."

      - alert: SkywayLogOutputBlocked
        expr: skyway_log_output_blocked == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot write to its standard error, and drops log lines."
          description: "Repair the process that reads it, such as journald."

      - alert: SkywayClockLag
        expr: max by (shard) (skyway_clock_lag_seconds) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The positions of shard {{ $labels.shard }} are {{ $value | humanizeDuration }} behind the time."
          description: "Check the clocks, then run skyway cluster confirm-time. Until then expired slots stay in memory that much longer."

      - alert: SkywayMemoryLow
        expr: skyway_index_bytes / skyway_index_limit_bytes > 0.8
        labels: {severity: warning}
        annotations:
          summary: "The index of {{ $labels.instance }} is at {{ $value | humanizePercentage }} of its limit."
          description: "Restart the node with a larger -Xmx. At this size, only a split into several times as many shards fits."

      - alert: SkywayMemoryFull
        expr: skyway_memory_full == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses new reservations for lack of memory."
          description: "Its log names the full node. Restart that one with a larger -Xmx, or add shards."

      - alert: SkywayNodeRestarting
        expr: changes(skyway_incarnation[30m]) > 3
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} restarts repeatedly."
          description: "The last log line before each exit has the reason."

      - alert: SkywayPeerRejected
        expr: increase(skyway_peer_rejected_connections_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} rejects peer connections."
          description: "Its log has the reason: another cluster's configuration, or a wrong or expired certificate."

      - alert: SkywayProvisionalSuspension
        expr: max(skyway_provisional_suspensions) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} operators are suspended only provisionally, which no backup records."
          description: "Once every shard serves, repeat skyway operator suspend, or run resume. GET /v1/suspensions names them."

      - alert: SkywayBackupOld
        expr: time() - max(last_over_time(skyway_backup_timestamp_seconds[7d])) > 3 * 3600
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The last successful backup started over 3 hours ago."
          description: "Read journalctl -u skyway-backup on the backup host, and check its token's expiry."

      - alert: SkywayBlocksRepaired
        expr: increase(skyway_repaired_blocks_total[1d]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has repaired damaged blocks from its peers."
          description: "No plan is lost. Replace the disk if this recurs."

      - alert: SkywayBlocksDamaged
        expr: skyway_damaged_blocks > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value }} damaged blocks that no peer has supplied."
          description: "Bring its peers back. If they run, start this node with a new data directory."

      - alert: SkywayUdpBlocked
        expr: skyway_peer_tcp_links > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} replicates over TCP to {{ $value }} peers, so each lost packet delays verdicts by a round trip."
          description: "Open peer_port for UDP between the nodes that skyway cluster status names. The path's MTU must be at least 1,280."

      - alert: SkywayBbrMissing
        expr: skyway_peer_bbr_available == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot use BBR, so a little packet loss would limit its snapshots to a few Mbit/s."
          description: "Install deploy/skyway-modules.conf on its host, run modprobe tcp_bbr, and restart the node."
