global: {scrape_interval: 15s, evaluation_interval: 15s}
rule_files: [alerts.yaml]
scrape_configs:
  - job_name: rsfu
    scheme: https
    tls_config: {ca_file: rsfu/ca.pem}
    authorization: {credentials_file: rsfu/metrics.token}
    static_configs:
      - targets: ["10.0.0.11:7882", "10.0.0.12:7882", "10.0.0.13:7882"]

  # A host certificate (`rsfu keygen prometheus`) also admits its holder to the store's data.
  - job_name: rsfu-store
    scheme: https
    tls_config: {ca_file: rsfu/ca.pem, cert_file: rsfu/cert.pem, key_file: rsfu/key.pem}
    static_configs:
      - targets: ["10.0.0.11:2380", "10.0.0.12:2380", "10.0.0.13:2380"]
