# docs/operations.md says what to do about each alert.
groups:
  - name: roamkv
    rules:
      # A node without a lease may have an outdated map, so its counts are ignored.
      - alert: RoamkvPartitionsUnavailable
        expr: max by (job) (roamkv_partitions_unavailable and roamkv_lease_valid == 1) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} partitions have no write quorum. 'roamkv status' names the nodes that they wait for."
      - alert: RoamkvOwnerLogsBlocked
        expr: max by (job) (roamkv_owner_logs_blocked and roamkv_lease_valid == 1) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The records of {{ $value }} failed nodes wait for their logs. 'roamkv status' names the nodes to start."
      - alert: RoamkvNoLeader
        expr: max by (job) (roamkv_lease_valid) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No node has a lease, so the cluster cannot recover from a failure. Start the coordinators."
      - alert: RoamkvAllNodesDown
        expr: max by (job) (up{job=~"roamkv.*"}) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No node answers scrapes."
      - alert: RoamkvDegraded
        expr: max by (job) (roamkv_cluster_healthy and roamkv_lease_valid == 1) == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The cluster has been degraded for 15 minutes. 'roamkv status' says why."
      - alert: RoamkvTooFewNodes
        expr: max by (job) ((roamkv_members - roamkv_members_ephemeral or roamkv_members) and roamkv_lease_valid == 1) < 3
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The cluster has {{ $value }} stable members, so one more failure stops writes."
      - alert: RoamkvNodeDown
        expr: up{job=~"roamkv.*"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."
      - alert: RoamkvNodeRestarting
        expr: changes(process_start_time_seconds{job=~"roamkv.*"}[30m]) > 2
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps restarting. Its log says why."
      - alert: RoamkvNodeNotReady
        expr: roamkv_ready == 0 unless roamkv_standby == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} runs but cannot serve. Its status page says why."
      - alert: RoamkvStandbyBehind
        expr: min by (job) (roamkv_mirror_lag_seconds) > 30
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "A promotion would lose the source's writes of the last {{ $value | humanizeDuration }}. Check 'roamkv mirror'."
      - alert: RoamkvStandbyIncomplete
        expr: max by (job) (roamkv_mirror_complete) == 0
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: "The standby has no complete copy of its source. Check 'roamkv mirror'."
      - alert: RoamkvNodeExpelledWhileRunning
        expr: increase(roamkv_joins_total[30m]) > 1.5
        # increase() extrapolates the first join of a new target to more than 1.
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps rejoining. Look for pauses, CPU throttling or packet loss."
      - alert: RoamkvNodeDemoted
        # A node that is slow only with roles alternates.
        expr: avg_over_time(roamkv_demoted[10m]) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is slow, flaps or has a bad disk. 'roamkv status' says which."
      - alert: RoamkvLinkBroken
        expr: count by (job) (roamkv_relayed_peers > 0) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} nodes reach some peers only through others. 'roamkv status' names the links."
      - alert: RoamkvNodeInMinority
        expr: roamkv_in_minority == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot reach most members, and stays out of the cluster. Check its network."
      - alert: RoamkvClusterOverloaded
        expr: max by (job) (avg_over_time(roamkv_cluster_overloaded[10m]) and roamkv_lease_valid == 1) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Most nodes have answered their peers late for over a minute in ten. Check their CPU and network."
      - alert: RoamkvRequestsFailing
        expr: rate(roamkv_timeouts_total[5m]) + rate(roamkv_refusals_total[5m]) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} times out or refuses {{ $value | humanize }} requests a second."
      - alert: RoamkvHighLatency
        expr: histogram_quantile(0.99, sum by (job, action, le) (rate(roamkv_request_duration_seconds_bucket[5m]))) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 latency of {{ $labels.action }} requests is {{ $value | humanizeDuration }}."
      - alert: RoamkvDiskBacklogged
        expr: rate(roamkv_replica_dropped_writes_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} cannot keep up with its writes."
      - alert: RoamkvCertificateExpiring
        expr: min by (job) (roamkv_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "A node certificate expires in {{ $value | humanizeDuration }}."
      - alert: RoamkvClockWrong
        expr: abs(roamkv_clock_offset_seconds) > 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The wall clock of {{ $labels.instance }} differs from cluster time by {{ $value | humanizeDuration }}."
      - alert: RoamkvSlowDisk
        expr: histogram_quantile(0.5, rate(roamkv_storage_sync_duration_seconds_bucket[5m])) > 0.01
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The median sync of {{ $labels.instance }} takes {{ $value | humanizeDuration }}."
      - alert: RoamkvSlowPeers
        expr: histogram_quantile(0.5, rate(roamkv_peer_round_trip_seconds_bucket[5m])) > 0.02
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The median round trip of {{ $labels.instance }} takes {{ $value | humanizeDuration }}."
      - alert: RoamkvOwnerLogBypassed
        expr: avg_over_time(roamkv_owner_log_active[5m]) < 0.5 and roamkv_owner_logs > 0 unless roamkv_owner_log_open == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} writes to the voters instead of its log, which costs more. Look for a holder with slow syncs or round trips."
      - alert: RoamkvNearLimit
        expr: roamkv_limit_usage / roamkv_limit_capacity > 0.9
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses {{ $value | humanizePercentage }} of its {{ $labels.limit }}."
      - alert: RoamkvEventsOverdue
        expr: sum by (job) (roamkv_events_overdue) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} events are not being acknowledged. Their subscribers are absent, failing or too slow."
      - alert: RoamkvEventsDropped
        expr: sum by (job) (increase(roamkv_events_dropped_total[10m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "Events were dropped before a subscriber acknowledged them."
