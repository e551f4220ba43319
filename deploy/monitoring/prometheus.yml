# The Prometheus of one region. It needs no route to the other regions.
global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files:
  - alerts.yml
  - object-storage-alerts.yml

scrape_configs:
  # StretchlogScrapeFailing expects this job name. The nodes label their samples with role, region and node_id.
  - job_name: stretchlog
    # The controller's certificate is signed by the peer CA.
    tls_config: {ca_file: /etc/stretchlog/tls/ca.crt}
    static_configs:
      - labels: {__scheme__: https} # http without controller.admin_tls
        targets:
          - controller.a.example.com:9080 # admin_port
      - targets:
          - broker-1.a.example.com:9080 # http_port
          - broker-2.a.example.com:9080
