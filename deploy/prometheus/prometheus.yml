# Paths are relative to this file.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  # The alerts assume one job for each cluster, whose name starts with roamkv.
  - job_name: roamkv
    scheme: https
    tls_config: {ca_file: server-ca.crt}
    authorization: {credentials_file: read-only-password}
    static_configs:
      - targets: ["edge-1:7402", "edge-2:7402", "edge-3:7402"]
