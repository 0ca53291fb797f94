# Scrapes a secured cluster. `braid ca-certificate` prints the CA file.
rule_files: [alerts.yml]
scrape_configs:
  - job_name: braid
    scrape_interval: 15s
    scheme: https
    tls_config: { ca_file: /etc/prometheus/braid-ca.pem }
    authorization: { credentials_file: /etc/prometheus/braid-read-token }
    static_configs:
      - targets: ["c0:7400", "c1:7400", "c2:7400", "w0:7400", "w1:7400"]
