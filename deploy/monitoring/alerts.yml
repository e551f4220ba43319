# Every controller exports the cluster metrics, so these rules work in the Prometheus of any one
# region and in a global one. They assume one Stretchlog cluster per Prometheus.
groups:
  - name: stretchlog-cluster
    rules:
      - alert: StretchlogPartitionsLeaderless
        expr: max(stretchlog_cluster_leaderless_partitions) > 0
        for: 30s
        labels:
          severity: critical
        annotations:
          summary: '{{ $value }} partitions have no leader and accept no writes'
          description: 'Restart the brokers that are down, with their disks. See "Single-copy recovery" in docs/runbooks.md.'

      - alert: StretchlogRegionDown
        expr: max by (target_region) (stretchlog_cluster_brokers_up) == 0
        for: 30s
        labels:
          severity: critical
        annotations:
          summary: 'Region {{ $labels.target_region }} has no broker up'
          description: 'The other two regions carry on without redundancy. See "Region loss" in docs/runbooks.md.'

      - alert: StretchlogGroupsMisplaced
        expr: max(stretchlog_cluster_misplaced_groups) > 0
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: '{{ $value }} groups do not have one voter per region'
          description: 'Such a group may not survive the loss of a region. Suspend maintenance and check the controller logs.'

      - alert: StretchlogControllerIsolated
        expr: stretchlog_controller_stale == 1
        for: 30s
        labels:
          severity: critical
        annotations:
          summary: 'The controller of region {{ $labels.region }} knows no leader'
          description: 'Its region is cut off, or the other two controllers are down. It exports no cluster metrics meanwhile.'

      - alert: StretchlogRedundancyLost
        expr: max(stretchlog_cluster_dependent_groups) > 0
        for: 15m
        labels:
          severity: warning
        annotations:
          summary: '{{ $value }} groups depend on one region staying up'
          description: 'The status page names the brokers that are down, behind or backfilling.'

      - alert: StretchlogBrokersDown
        expr: >-
          max by (target_region) (stretchlog_cluster_brokers - stretchlog_cluster_brokers_up) > 0
          unless max by (target_region) (stretchlog_cluster_brokers_up) == 0
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: '{{ $value }} brokers of region {{ $labels.target_region }} are down'
          description: 'Nothing replaces them automatically. Restart them, or see "Disk replacement" in docs/runbooks.md.'

      - alert: StretchlogControllerDown
        expr: max by (target_region) (stretchlog_cluster_controller_up) == 0
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: 'The controller of region {{ $labels.target_region }} is down'
          description: 'The loss of another controller would stop topic changes and permits.'

      - alert: StretchlogNodeImpaired
        # The range bridges the times at which a flapping node has no session.
        expr: max by (target_node_id) (max_over_time(stretchlog_cluster_node_impaired[1m])) == 1
        for: 3m
        labels:
          severity: warning
        annotations:
          summary: 'Node {{ $labels.target_node_id }} is impaired; "stretchlog status" gives the reason'
          description: 'Other nodes have taken over its work. If another region fails, writes wait for it. See docs/health.md.'

      - alert: StretchlogLinkRelayed
        expr: max by (from_region, to_region) (stretchlog_cluster_link_relayed_peers) > 0
        for: 2m
        labels:
          severity: warning
        annotations:
          summary: 'Traffic from region {{ $labels.from_region }} to {{ $labels.to_region }} runs through the third region'
          description: 'The direct link is cut. Latency is higher, and both other links carry its traffic.'

      - alert: StretchlogLinkStalling
        expr: |
          histogram_quantile(0.99, sum by (region, to_region, le) (rate(stretchlog_link_probe_duration_seconds_bucket[5m])))
            > 4 * histogram_quantile(0.5, sum by (region, to_region, le) (rate(stretchlog_link_probe_duration_seconds_bucket[5m])))
            > 0.1
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: 'The link from region {{ $labels.region }} to {{ $labels.to_region }} stalls replication'
          description: 'Its p99 round trip is over 4 times its median, as with packet loss. Run "stretchlog latency".'

      - alert: StretchlogPermitStuck
        expr: max(stretchlog_cluster_oldest_permit_age_seconds) > 1800
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: 'A permit has been open for more than 30 minutes'
          description: 'Run "stretchlog permit list" to see what it waits for.'

      - alert: StretchlogClusterMetricsMissing
        expr: absent(stretchlog_controller_stale)
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: 'No controller is being scraped'
          description: 'The cluster alerts cannot fire. Check the controller and the scrape configuration.'

  - name: stretchlog-nodes
    rules:
      - alert: StretchlogScrapeFailing
        expr: up{job="stretchlog"} == 0
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: '{{ $labels.instance }} cannot be scraped'
          description: 'The process is down, or its HTTP port is unreachable.'

      - alert: StretchlogEventLoopStalled
        expr: stretchlog_healthy == 0
        for: 30s
        labels:
          severity: critical
        annotations:
          summary: 'Node {{ $labels.node_id }} does not run its event loop'
          description: 'Take a thread dump with "jcmd PID Thread.print", then restart the process.'

      - alert: StretchlogDiskFull
        expr: stretchlog_disk_full == 1
        for: 30s
        labels:
          severity: critical
        annotations:
          summary: 'Node {{ $labels.node_id }} has a full disk'
          description: 'Enlarge the volume, lower the retention or move replicas away.'

      - alert: StretchlogDiskFillingUp
        expr: predict_linear(stretchlog_disk_free_bytes[30m], 4 * 3600) < 0
        for: 15m
        labels:
          severity: warning
        annotations:
          summary: 'Node {{ $labels.node_id }} will have a full disk within 4 hours'
          description: 'Enlarge the volume, lower the retention or move replicas away.'

      - alert: StretchlogDataDamaged
        expr: increase(stretchlog_damaged_ranges_total[1h]) > 0
        labels:
          severity: warning
        annotations:
          summary: 'Node {{ $labels.node_id }} has found damaged records'
          description: 'Backfill repairs them from another region. Replace the disk if this recurs.'

      - alert: StretchlogWalSlow
        expr: histogram_quantile(0.99, rate(stretchlog_wal_write_duration_seconds_bucket[5m])) > 0.1
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: 'Node {{ $labels.node_id }} needs more than 100 ms for a WAL write at p99'
          description: 'Its disk is overloaded or failing.'

      - alert: StretchlogBackfillStalled
        expr: stretchlog_backfill_stalled_ranges > 0
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: 'Node {{ $labels.node_id }} has gaps that no reachable replica can fill'
          description: 'Bring back the brokers that hold the other two replicas.'

      - alert: StretchlogHeapPressure
        expr: sum without (gc) (rate(jvm_gc_collection_seconds_sum{node_id!=""}[5m])) > 0.2
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: 'Node {{ $labels.node_id }} spends more than 20% of its time collecting garbage'
          description: 'Give it a larger heap.'

  - name: stretchlog-clients
    rules:
      - alert: StretchlogGroupLagging
        expr: max by (group) (stretchlog_cluster_group_lag_seconds) > 900
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: 'Group {{ $labels.group }} is more than 15 minutes behind'
          description: 'Run "stretchlog group describe". Delete the group if it is no longer used.'

      - alert: StretchlogProduceFailing
        expr: >-
          sum by (region) (rate(stretchlog_produced_batches_total{result="failed"}[2m]))
          / sum by (region) (rate(stretchlog_produced_batches_total[2m])) > 0.05
        for: 2m
        labels:
          severity: critical
        annotations:
          summary: 'More than 5% of the batches produced in region {{ $labels.region }} fail'
          description: 'The region is cut off, partitions have no leader, or a client sends invalid or unauthorized batches.'

      - alert: StretchlogProduceSlow
        expr: >-
          histogram_quantile(0.99, sum by (region, le) (rate(stretchlog_produce_duration_seconds_bucket[5m]))) > 0.25
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: 'Produce p99 in region {{ $labels.region }} is above 250 ms'
          description: 'Compare the WAL latency, the round trips and the CPU on the dashboard.'

      - alert: StretchlogTransactionOpen
        expr: max by (topic) (stretchlog_oldest_transaction_age_seconds) > 300
        labels:
          severity: warning
        annotations:
          summary: 'A transaction on topic {{ $labels.topic }} has been open for over 5 minutes'
          description: 'Consumers with read_committed wait for it. Restart its application. See docs/transactions.md.'

      - alert: StretchlogElectionsRecurring
        expr: >-
          sum by (region) (rate(stretchlog_elections_won_total[2m])) > 0
          and on () sum(rate(stretchlog_ended_peer_sessions_total[2m])) > 0
        for: 20m
        labels:
          severity: warning
        annotations:
          summary: 'Peer sessions keep ending and leaders keep changing in region {{ $labels.region }}'
          description: 'Look for a node that crashes or stalls repeatedly, or a link that flaps.'

      - alert: StretchlogCertificateExpiring
        expr: 86400 <= stretchlog_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels:
          severity: warning
        annotations:
          summary: 'The {{ $labels.certificate }} certificate of node {{ $labels.node_id }} expires within 14 days'
          description: 'Replace its files. See "Renewing certificates" in docs/security.md.'

      - alert: StretchlogCertificateExpiryImminent
        expr: stretchlog_certificate_expiry_timestamp_seconds - time() < 86400
        labels:
          severity: critical
        annotations:
          summary: 'The {{ $labels.certificate }} certificate of node {{ $labels.node_id }} has expired or expires within a day'
          description: 'Replace its files. See "Renewing certificates" in docs/security.md.'
