rule_files: [object-storage-alerts.yml]
evaluation_interval: 10s

tests:
  - name: StretchlogBucketUnusable
    interval: 10s
    input_series:
      - series: stretchlog_remote_storage_state{state="healthy",region="a",node_id="1"}
        values: 1x29 0x60
      - series: stretchlog_remote_storage_state{state="healthy",region="a",node_id="2"}
        values: 1x90
      - series: stretchlog_remote_storage_state{state="healthy",region="b",node_id="3"}
        values: 1x90
    alert_rule_test:
      - { alertname: StretchlogBucketUnusable, eval_time: 410s, exp_alerts: [] }
      - alertname: StretchlogBucketUnusable
        eval_time: 500s
        exp_alerts:
          - exp_labels: { severity: "warning", region: "a" }
            exp_annotations:
              summary: 'Brokers of region a cannot use its bucket, so their disks will fill'
              description: 'stretchlog status names the state and the brokers, and their logs the cause.'

  - name: StretchlogDeletionsHeld
    interval: 10s
    input_series:
      - series: stretchlog_remote_deletions_held{region="a",node_id="1"}
        values: 0x29 1x60
      - series: stretchlog_remote_deletions_held{region="b",node_id="2"}
        values: 0x90
    alert_rule_test:
      - { alertname: StretchlogDeletionsHeld, eval_time: 410s, exp_alerts: [] }
      - alertname: StretchlogDeletionsHeld
        eval_time: 500s
        exp_alerts:
          - exp_labels: { severity: "warning", region: "a" }
            exp_annotations:
              summary: 'The bucket of region a keeps all objects from before the start of the whole cluster'
              description: 'If no other copy of the cluster is needed, run stretchlog remote-storage release-deletions.'

  - name: StretchlogObjectsLost
    interval: 10s
    input_series:
      - series: stretchlog_remote_lost_objects_total{region="a",node_id="1"}
        values: 0x29 2x60
    alert_rule_test:
      - { alertname: StretchlogObjectsLost, eval_time: 290s, exp_alerts: [] }
      - alertname: StretchlogObjectsLost
        eval_time: 400s
        exp_alerts:
          - exp_labels: { severity: "warning", region: "a" }
            exp_annotations:
              summary: 'Objects in the bucket of region a were missing or corrupt'
              description: 'They are repaired from the other regions. Check that the bucket has no expiry rule.'
