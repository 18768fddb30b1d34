# A job for each site, since each has its own authority. The alerts and the dashboard need the label `site`.
global: {scrape_interval: 15s, evaluation_interval: 15s}
rule_files: [alerts.yaml]
scrape_configs:
  - job_name: perch-ams
    scheme: https
    tls_config: {ca_file: ca.pem}  # from any node's folder
    static_configs:
      - targets: ["192.0.2.1:7481", "192.0.2.10:7481"]  # every controller, host and I/O node
        labels: {site: ams}
