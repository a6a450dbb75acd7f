# Scrapes a cluster, and raises the alerts in alerts.yml. They expect the job's name.
global:
  scrape_interval: 15s
rule_files:
  - alerts.yml
scrape_configs:
  - job_name: ledgerline
    scheme: https
    tls_config:
      ca_file: /etc/ledgerline/certs/ca.crt
    static_configs:
      - targets: [db1:5433, db2:5433, db3:5433]
