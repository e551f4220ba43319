# For clusters with object storage. Only their brokers export these metrics.
groups:
  - name: stretchlog-object-storage
    rules:
      - alert: StretchlogBucketUnusable
        expr: max by (region) (stretchlog_remote_storage_state{state="healthy"} == bool 0) > 0
        for: 2m
        labels:
          severity: warning
        annotations:
          summary: 'Brokers of region {{ $labels.region }} cannot use its bucket, so their disks will fill'
          description: 'stretchlog status names the state and the brokers, and their logs the cause.'

      - alert: StretchlogDeletionsHeld
        expr: max by (region) (stretchlog_remote_deletions_held) > 0
        for: 2m
        labels:
          severity: warning
        annotations:
          summary: 'The bucket of region {{ $labels.region }} keeps all objects from before the start of the whole cluster'
          description: 'If no other copy of the cluster is needed, run stretchlog remote-storage release-deletions.'

      - alert: StretchlogObjectsLost
        expr: sum by (region) (increase(stretchlog_remote_lost_objects_total[1h])) > 0
        labels:
          severity: warning
        annotations:
          summary: 'Objects in the bucket of region {{ $labels.region }} were missing or corrupt'
          description: 'They are repaired from the other regions. Check that the bucket has no expiry rule.'
