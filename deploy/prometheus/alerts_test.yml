# promtool test rules alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: only a node with a lease reports unavailable partitions
    interval: 1m
    input_series:
      - {series: 'roamkv_lease_valid{job="roamkv", instance="a"}', values: 1x10}
      - {series: 'roamkv_lease_valid{job="roamkv", instance="b"}', values: 0x10}
      - {series: 'roamkv_partitions_unavailable{job="roamkv", instance="a"}', values: 0x4 7x5}
      - {series: 'roamkv_partitions_unavailable{job="roamkv", instance="b"}', values: 99x10}
    alert_rule_test:
      - {eval_time: 4m, alertname: RoamkvPartitionsUnavailable}
      - {eval_time: 4m, alertname: RoamkvNoLeader}
      - eval_time: 7m
        alertname: RoamkvPartitionsUnavailable
        exp_alerts:
          - exp_labels: {job: roamkv, severity: critical}
            exp_annotations:
              summary: "7 partitions have no write quorum. 'roamkv status' names the nodes that they wait for."
  - name: a blocked log alerts, and so does a bypassed one unless the cluster has no logs
    interval: 1m
    input_series:
      - {series: 'roamkv_lease_valid{job="roamkv", instance="a"}', values: 1x20}
      - {series: 'roamkv_owner_logs_blocked{job="roamkv", instance="a"}', values: 0x4 3x15}
      - {series: 'roamkv_owner_logs{job="roamkv", instance="a"}', values: 24x20}
      - {series: 'roamkv_owner_log_active{job="roamkv", instance="a"}', values: 1x4 0x15}
      - {series: 'roamkv_owner_logs{job="small", instance="b"}', values: 0x20}
      - {series: 'roamkv_owner_log_active{job="small", instance="b"}', values: 0x20}
    alert_rule_test:
      - {eval_time: 4m, alertname: RoamkvOwnerLogsBlocked}
      - eval_time: 7m
        alertname: RoamkvOwnerLogsBlocked
        exp_alerts:
          - exp_labels: {job: roamkv, severity: critical}
            exp_annotations:
              summary: "The records of 3 failed nodes wait for their logs. 'roamkv status' names the nodes to start."
      - {eval_time: 12m, alertname: RoamkvOwnerLogBypassed}
      - eval_time: 19m
        alertname: RoamkvOwnerLogBypassed
        exp_alerts:
          - exp_labels: {job: roamkv, instance: a, severity: warning}
            exp_annotations:
              summary: "a writes to the voters instead of its log, which costs more. Look for a holder with slow syncs or round trips."
  - name: ephemeral members are not enough nodes, and a stable node beside them needs no log
    interval: 1m
    input_series:
      - {series: 'roamkv_lease_valid{job="roamkv", instance="a"}', values: 1x20}
      - {series: 'roamkv_members{job="roamkv", instance="a"}', values: 13x4 12x15}
      - {series: 'roamkv_members_ephemeral{job="roamkv", instance="a"}', values: 10x20}
      - {series: 'roamkv_owner_logs{job="roamkv", instance="a"}', values: 10x20}
      - {series: 'roamkv_owner_log_active{job="roamkv", instance="a"}', values: 0x20}
      - {series: 'roamkv_owner_log_open{job="roamkv", instance="a"}', values: 0x20}
    alert_rule_test:
      - {eval_time: 4m, alertname: RoamkvTooFewNodes}
      - {eval_time: 19m, alertname: RoamkvOwnerLogBypassed}
      - eval_time: 19m
        alertname: RoamkvTooFewNodes
        exp_alerts:
          - exp_labels: {job: roamkv, severity: critical}
            exp_annotations:
              summary: "The cluster has 2 stable members, so one more failure stops writes."
  - name: a restart is not an expulsion
    interval: 1m
    input_series:
      - {series: 'roamkv_joins_total{job="roamkv", instance="a"}', values: 1x10 0 1x20}
      - {series: 'roamkv_joins_total{job="roamkv", instance="b"}', values: 1x10 2x10 3x10}
    alert_rule_test:
      - eval_time: 30m
        alertname: RoamkvNodeExpelledWhileRunning
        exp_alerts:
          - exp_labels: {job: roamkv, instance: b, severity: warning}
            exp_annotations:
              summary: "b keeps rejoining. Look for pauses, CPU throttling or packet loss."
  - name: a first join is not an expulsion
    interval: 1m
    input_series:
      - {series: 'roamkv_joins_total{job="roamkv", instance="a"}', values: _x40 0 1x20}
    alert_rule_test:
      - {eval_time: 41m45s, alertname: RoamkvNodeExpelledWhileRunning}
      - {eval_time: 45m, alertname: RoamkvNodeExpelledWhileRunning}
  - name: a crash loop alerts, and one restart does not
    interval: 1m
    input_series:
      - {series: 'process_start_time_seconds{job="roamkv", instance="a"}', values: 0+60x10}
      - {series: 'process_start_time_seconds{job="roamkv", instance="b"}', values: 0x5 300x5}
    alert_rule_test:
      - eval_time: 10m
        alertname: RoamkvNodeRestarting
        exp_alerts:
          - exp_labels: {job: roamkv, instance: a, severity: warning}
            exp_annotations:
              summary: "a keeps restarting. Its log says why."
  - name: a slow clock alerts, and a small offset does not
    interval: 1m
    input_series:
      - {series: 'roamkv_clock_offset_seconds{job="roamkv", instance="a"}', values: -30x10}
      - {series: 'roamkv_clock_offset_seconds{job="roamkv", instance="b"}', values: 0.5x10}
    alert_rule_test:
      - eval_time: 5m
        alertname: RoamkvClockWrong
        exp_alerts:
          - exp_labels: {job: roamkv, instance: a, severity: warning}
            exp_annotations:
              summary: "The wall clock of a differs from cluster time by 30s."
  - name: a broken link alerts once for both of its ends
    interval: 1m
    input_series:
      - {series: 'roamkv_relayed_peers{job="roamkv", instance="a"}', values: 1x10}
      - {series: 'roamkv_relayed_peers{job="roamkv", instance="b"}', values: 1x10}
      - {series: 'roamkv_relayed_peers{job="roamkv", instance="c"}', values: 0x10}
    alert_rule_test:
      - eval_time: 5m
        alertname: RoamkvLinkBroken
        exp_alerts:
          - exp_labels: {job: roamkv, severity: warning}
            exp_annotations:
              summary: "2 nodes reach some peers only through others. 'roamkv status' names the links."
  - name: syncs of 15 ms alert, and those of 1 ms do not
    interval: 1m
    input_series:
      - {series: 'roamkv_storage_sync_duration_seconds_bucket{instance="a", le="0.008"}', values: 0x20}
      - {series: 'roamkv_storage_sync_duration_seconds_bucket{instance="a", le="0.016"}', values: 0+600x20}
      - {series: 'roamkv_storage_sync_duration_seconds_bucket{instance="a", le="+Inf"}', values: 0+600x20}
      - {series: 'roamkv_storage_sync_duration_seconds_bucket{instance="b", le="0.001"}', values: 0+600x20}
      - {series: 'roamkv_storage_sync_duration_seconds_bucket{instance="b", le="+Inf"}', values: 0+600x20}
    alert_rule_test:
      - eval_time: 20m
        alertname: RoamkvSlowDisk
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations:
              summary: "The median sync of a takes 12ms."
  - name: only the limit that is reached alerts
    interval: 1m
    input_series:
      - {series: 'roamkv_limit_usage{instance="a", limit="client_leases"}', values: 1024x10}
      - {series: 'roamkv_limit_capacity{instance="a", limit="client_leases"}', values: 1024x10}
      - {series: 'roamkv_limit_usage{instance="a", limit="scans"}', values: 0x10}
      - {series: 'roamkv_limit_capacity{instance="a", limit="scans"}', values: 0x10}
    alert_rule_test:
      - eval_time: 10m
        alertname: RoamkvNearLimit
        exp_alerts:
          - exp_labels: {instance: a, limit: client_leases, severity: warning}
            exp_annotations:
              summary: "a uses 100% of its client_leases."
  - name: a short backlog of events does not alert
    interval: 1m
    input_series:
      - {series: 'roamkv_events_overdue{job="roamkv", instance="a"}', values: 9000x2 0x5 30x10}
    alert_rule_test:
      - {eval_time: 6m, alertname: RoamkvEventsOverdue}
      - eval_time: 16m
        alertname: RoamkvEventsOverdue
        exp_alerts:
          - exp_labels: {job: roamkv, severity: warning}
            exp_annotations:
              summary: "30 events are not being acknowledged. Their subscribers are absent, failing or too slow."
  - name: a standby alerts for its lag, and not for refusing clients
    interval: 1m
    input_series:
      - {series: 'roamkv_ready{job="roamkv", instance="a"}', values: 0x30}
      - {series: 'roamkv_standby{job="roamkv", instance="a"}', values: 1x30}
      - {series: 'roamkv_mirror_lag_seconds{job="roamkv", instance="a"}', values: 1x19 60x10}
    alert_rule_test:
      - {eval_time: 19m, alertname: RoamkvNodeNotReady}
      - {eval_time: 19m, alertname: RoamkvStandbyBehind}
      - eval_time: 25m
        alertname: RoamkvStandbyBehind
        exp_alerts:
          - exp_labels: {job: roamkv, severity: critical}
            exp_annotations:
              summary: "A promotion would lose the source's writes of the last 1m 0s. Check 'roamkv mirror'."
