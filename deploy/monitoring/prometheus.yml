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
    static_configs:
      - targets:
          - broker-1.a.example.com:9080 # http_port
          - broker-2.a.example.com:9080
  # A job of its own, so that the token does not reach the brokers' unencrypted port.
  - job_name: stretchlog-controller
    scheme: https # http without controller.admin_tls
    # The controller's certificate is signed by the peer CA.
    tls_config: {ca_file: /etc/stretchlog/tls/ca.crt}
    # Shows the names of topics and groups. It follows "#token=" in the output of "stretchlog status-page".
    authorization: {credentials: READ-ONLY-TOKEN}
    static_configs:
      - labels: {job: stretchlog}
        targets:
          - controller.a.example.com:9080 # admin_port
