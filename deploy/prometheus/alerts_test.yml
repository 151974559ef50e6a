# promtool test rules alerts_test.yml
rule_files: [alerts.yml]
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
