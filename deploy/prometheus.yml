# An example configuration that scrapes a secure cluster. List every node, with its shard.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: skyway
    scheme: https
    tls_config:
      ca_file: skyway-ca.crt
    authorization:
      credentials_file: skyway-token
    static_configs:
      - targets: ["10.0.0.6:8000", "10.0.1.6:8000", "10.0.2.6:8000"]
        labels:
          shard: "0"
