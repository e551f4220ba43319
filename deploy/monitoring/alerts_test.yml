# Run with "promtool test rules". In every test the series are healthy for 5 minutes, and then fail.
rule_files:
  - alerts.yml
evaluation_interval: 10s

tests:
  - name: StretchlogPartitionsLeaderless
    interval: 10s
    input_series:
      - series: stretchlog_cluster_leaderless_partitions{role="controller",region="a",node_id="1001"}
        values: 0x29 4x300
    alert_rule_test:
      - { alertname: StretchlogPartitionsLeaderless, eval_time: 320s, exp_alerts: [] }
      - alertname: StretchlogPartitionsLeaderless
        eval_time: 630s
        exp_alerts:
          - exp_labels: { severity: "critical" }
            exp_annotations:
              summary: '4 partitions have no leader and accept no writes'
              description: 'Restart the brokers that are down, with their disks. See "Single-copy recovery" in docs/runbooks.md.'

  - name: StretchlogRegionDown
    interval: 10s
    input_series:
      - series: stretchlog_cluster_brokers_up{role="controller",region="a",node_id="1001",target_region="c"}
        values: 3x29 0x300
    alert_rule_test:
      - { alertname: StretchlogRegionDown, eval_time: 320s, exp_alerts: [] }
      - alertname: StretchlogRegionDown
        eval_time: 630s
        exp_alerts:
          - exp_labels: { severity: "critical", target_region: "c" }
            exp_annotations:
              summary: 'Region c has no broker up'
              description: 'The other two regions carry on without redundancy. See "Region loss" in docs/runbooks.md.'

  - name: StretchlogGroupsMisplaced
    interval: 10s
    input_series:
      - series: stretchlog_cluster_misplaced_groups{role="controller",region="a",node_id="1001"}
        values: 0x29 2x300
    alert_rule_test:
      - { alertname: StretchlogGroupsMisplaced, eval_time: 350s, exp_alerts: [] }
      - alertname: StretchlogGroupsMisplaced
        eval_time: 660s
        exp_alerts:
          - exp_labels: { severity: "critical" }
            exp_annotations:
              summary: '2 groups do not have one voter per region'
              description: 'Such a group may not survive the loss of a region. Suspend maintenance and check the controller logs.'

  - name: StretchlogControllerIsolated
    interval: 10s
    input_series:
      - series: stretchlog_controller_stale{role="controller",region="a",node_id="1001"}
        values: 0x29 1x300
    alert_rule_test:
      - { alertname: StretchlogControllerIsolated, eval_time: 320s, exp_alerts: [] }
      - alertname: StretchlogControllerIsolated
        eval_time: 630s
        exp_alerts:
          - exp_labels: { severity: "critical", role: "controller", region: "a", node_id: "1001" }
            exp_annotations:
              summary: 'The controller of region a knows no leader'
              description: 'Its region is cut off, or the other two controllers are down. It exports no cluster metrics meanwhile.'

  - name: StretchlogRedundancyLost
    interval: 10s
    input_series:
      - series: stretchlog_cluster_dependent_groups{role="controller",region="a",node_id="1001",target_region="c"}
        values: 0x29 7x300
    alert_rule_test:
      - { alertname: StretchlogRedundancyLost, eval_time: 1190s, exp_alerts: [] }
      - alertname: StretchlogRedundancyLost
        eval_time: 1500s
        exp_alerts:
          - exp_labels: { severity: "warning" }
            exp_annotations:
              summary: '7 groups depend on one region staying up'
              description: 'The status page names the brokers that are down, behind or backfilling.'

  - name: StretchlogBrokersDown
    interval: 10s
    input_series:
      - series: stretchlog_cluster_brokers{role="controller",region="a",node_id="1001",target_region="c"}
        values: 3x29 3x300
      - series: stretchlog_cluster_brokers_up{role="controller",region="a",node_id="1001",target_region="c"}
        values: 3x29 1x300
    alert_rule_test:
      - { alertname: StretchlogBrokersDown, eval_time: 590s, exp_alerts: [] }
      - alertname: StretchlogBrokersDown
        eval_time: 900s
        exp_alerts:
          - exp_labels: { severity: "warning", target_region: "c" }
            exp_annotations:
              summary: '2 brokers of region c are down'
              description: 'Nothing replaces them automatically. Restart them, or see "Disk replacement" in docs/runbooks.md.'

  - name: StretchlogControllerDown
    interval: 10s
    input_series:
      - series: stretchlog_cluster_controller_up{role="controller",region="a",node_id="1001",target_region="c"}
        values: 1x29 0x300
    alert_rule_test:
      - { alertname: StretchlogControllerDown, eval_time: 590s, exp_alerts: [] }
      - alertname: StretchlogControllerDown
        eval_time: 900s
        exp_alerts:
          - exp_labels: { severity: "warning", target_region: "c" }
            exp_annotations:
              summary: 'The controller of region c is down'
              description: 'The loss of another controller would stop topic changes and permits.'

  - name: StretchlogNodeImpaired
    interval: 10s
    input_series:
      - series: stretchlog_cluster_node_impaired{role="controller",region="a",node_id="1001",target_region="c",target_node_id="7",state="slow",reason="slow_disk"}
        values: _x30 1x20
      - series: stretchlog_cluster_node_impaired{role="controller",region="a",node_id="1001",target_region="c",target_node_id="7",state="slow",reason="slow_link"}
        values: _x50 1x300
    alert_rule_test:
      - { alertname: StretchlogNodeImpaired, eval_time: 450s, exp_alerts: [] }
      - alertname: StretchlogNodeImpaired
        eval_time: 630s
        exp_alerts:
          - exp_labels: { severity: "warning", target_node_id: "7" }
            exp_annotations:
              summary: 'Node 7 is impaired; "stretchlog status" gives the reason'
              description: 'Other nodes have taken over its work. If another region fails, writes wait for it. See docs/health.md.'

  - name: StretchlogGroupLagging
    interval: 10s
    input_series:
      - series: stretchlog_cluster_group_lag_seconds{role="controller",region="a",node_id="1001",group="billing"}
        values: 0+10x300
    alert_rule_test:
      - { alertname: StretchlogGroupLagging, eval_time: 1400s, exp_alerts: [] }
      - alertname: StretchlogGroupLagging
        eval_time: 1700s
        exp_alerts:
          - exp_labels: { severity: "warning", group: "billing" }
            exp_annotations:
              summary: 'Group billing is more than 15 minutes behind'
              description: 'Run "stretchlog group describe". Delete the group if it is no longer used.'

  - name: StretchlogLinkRelayed
    interval: 10s
    input_series:
      - series: stretchlog_cluster_link_relayed_peers{role="controller",region="a",node_id="1001",from_region="a",to_region="b"}
        values: 0x29 9x300
    alert_rule_test:
      - { alertname: StretchlogLinkRelayed, eval_time: 410s, exp_alerts: [] }
      - alertname: StretchlogLinkRelayed
        eval_time: 720s
        exp_alerts:
          - exp_labels: { severity: "warning", from_region: "a", to_region: "b" }
            exp_annotations:
              summary: 'Traffic from region a to b runs through the third region'
              description: 'The direct link is cut. Latency is higher, and both other links carry its traffic.'

  - name: StretchlogLinkStalling
    interval: 10s
    input_series:
      - series: stretchlog_link_probe_duration_seconds_bucket{role="broker",region="a",node_id="1",to_region="b",le="0.025"}
        values: 0+95x120
      - series: stretchlog_link_probe_duration_seconds_bucket{role="broker",region="a",node_id="1",to_region="b",le="0.2"}
        values: 0+95x120
      - series: stretchlog_link_probe_duration_seconds_bucket{role="broker",region="a",node_id="1",to_region="b",le="0.25"}
        values: 0+100x120
      - series: stretchlog_link_probe_duration_seconds_bucket{role="broker",region="a",node_id="1",to_region="b",le="+Inf"}
        values: 0+100x120
      - series: stretchlog_link_probe_duration_seconds_bucket{role="broker",region="a",node_id="1",to_region="c",le="0.025"}
        values: 0+100x120
      - series: stretchlog_link_probe_duration_seconds_bucket{role="broker",region="a",node_id="1",to_region="c",le="0.2"}
        values: 0+100x120
      - series: stretchlog_link_probe_duration_seconds_bucket{role="broker",region="a",node_id="1",to_region="c",le="0.25"}
        values: 0+100x120
      - series: stretchlog_link_probe_duration_seconds_bucket{role="broker",region="a",node_id="1",to_region="c",le="+Inf"}
        values: 0+100x120
    alert_rule_test:
      - { alertname: StretchlogLinkStalling, eval_time: 300s, exp_alerts: [] }
      - alertname: StretchlogLinkStalling
        eval_time: 900s
        exp_alerts:
          - exp_labels: { severity: "warning", region: "a", to_region: "b" }
            exp_annotations:
              summary: 'The link from region a to b stalls replication'
              description: 'Its p99 round trip is over 4 times its median, as with packet loss. Run "stretchlog latency".'

  - name: StretchlogPermitStuck
    interval: 10s
    input_series:
      - series: stretchlog_cluster_oldest_permit_age_seconds{role="controller",region="a",node_id="1001",state="waiting"}
        values: 1700x29 1900x300
    alert_rule_test:
      - { alertname: StretchlogPermitStuck, eval_time: 350s, exp_alerts: [] }
      - alertname: StretchlogPermitStuck
        eval_time: 660s
        exp_alerts:
          - exp_labels: { severity: "warning" }
            exp_annotations:
              summary: 'A permit has been open for more than 30 minutes'
              description: 'Run "stretchlog permit list" to see what it waits for.'

  - name: StretchlogClusterMetricsMissing
    interval: 10s
    input_series:
      - series: stretchlog_controller_stale{role="controller",region="a",node_id="1001"}
        values: 0x29 stale
    alert_rule_test:
      - { alertname: StretchlogClusterMetricsMissing, eval_time: 590s, exp_alerts: [] }
      - alertname: StretchlogClusterMetricsMissing
        eval_time: 900s
        exp_alerts:
          - exp_labels: { severity: "warning" }
            exp_annotations:
              summary: 'No controller is being scraped'
              description: 'The cluster alerts cannot fire. Check the controller and the scrape configuration.'

  - name: StretchlogScrapeFailing
    interval: 10s
    input_series:
      - series: up{job="stretchlog",instance="broker-1:9080"}
        values: 1x29 0x300
    alert_rule_test:
      - { alertname: StretchlogScrapeFailing, eval_time: 590s, exp_alerts: [] }
      - alertname: StretchlogScrapeFailing
        eval_time: 900s
        exp_alerts:
          - exp_labels: { severity: "warning", job: "stretchlog", instance: "broker-1:9080" }
            exp_annotations:
              summary: 'broker-1:9080 cannot be scraped'
              description: 'The process is down, or its HTTP port is unreachable.'

  - name: StretchlogEventLoopStalled
    interval: 10s
    input_series:
      - series: stretchlog_healthy{role="broker",region="a",node_id="1"}
        values: 1x29 0x300
    alert_rule_test:
      - { alertname: StretchlogEventLoopStalled, eval_time: 320s, exp_alerts: [] }
      - alertname: StretchlogEventLoopStalled
        eval_time: 630s
        exp_alerts:
          - exp_labels: { severity: "critical", role: "broker", region: "a", node_id: "1" }
            exp_annotations:
              summary: 'Node 1 does not run its event loop'
              description: 'Take a thread dump with "jcmd PID Thread.print", then restart the process.'

  - name: StretchlogDiskFull
    interval: 10s
    input_series:
      - series: stretchlog_disk_full{role="broker",region="a",node_id="1"}
        values: 0x29 1x300
    alert_rule_test:
      - { alertname: StretchlogDiskFull, eval_time: 320s, exp_alerts: [] }
      - alertname: StretchlogDiskFull
        eval_time: 630s
        exp_alerts:
          - exp_labels: { severity: "critical", role: "broker", region: "a", node_id: "1" }
            exp_annotations:
              summary: 'Node 1 has a full disk'
              description: 'Enlarge the volume, lower the retention or move replicas away.'

  - name: StretchlogDiskFillingUp
    interval: 10s
    input_series:
      - series: stretchlog_disk_free_bytes{role="broker",region="a",node_id="1"}
        values: 1000000x29 1000000-2000x300
    alert_rule_test:
      - { alertname: StretchlogDiskFillingUp, eval_time: 1190s, exp_alerts: [] }
      - alertname: StretchlogDiskFillingUp
        eval_time: 1500s
        exp_alerts:
          - exp_labels: { severity: "warning", role: "broker", region: "a", node_id: "1" }
            exp_annotations:
              summary: 'Node 1 will have a full disk within 4 hours'
              description: 'Enlarge the volume, lower the retention or move replicas away.'

  - name: StretchlogDataDamaged
    interval: 10s
    input_series:
      - series: stretchlog_damaged_ranges_total{role="broker",region="a",node_id="1"}
        values: 0x29 1x300
    alert_rule_test:
      - { alertname: StretchlogDataDamaged, eval_time: 290s, exp_alerts: [] }
      - alertname: StretchlogDataDamaged
        eval_time: 600s
        exp_alerts:
          - exp_labels: { severity: "warning", role: "broker", region: "a", node_id: "1" }
            exp_annotations:
              summary: 'Node 1 has found damaged records'
              description: 'Backfill repairs them from another region. Replace the disk if this recurs.'

  - name: StretchlogWalSlow
    interval: 10s
    input_series:
      - series: stretchlog_wal_write_duration_seconds_bucket{role="broker",region="a",node_id="1",le="0.064"}
        values: 0+100x29 3000+50x300
      - series: stretchlog_wal_write_duration_seconds_bucket{role="broker",region="a",node_id="1",le="0.256"}
        values: 0+100x29 3000+100x300
      - series: stretchlog_wal_write_duration_seconds_bucket{role="broker",region="a",node_id="1",le="+Inf"}
        values: 0+100x29 3000+100x300
    alert_rule_test:
      - { alertname: StretchlogWalSlow, eval_time: 590s, exp_alerts: [] }
      - alertname: StretchlogWalSlow
        eval_time: 900s
        exp_alerts:
          - exp_labels: { severity: "warning", role: "broker", region: "a", node_id: "1" }
            exp_annotations:
              summary: 'Node 1 needs more than 100 ms for a WAL write at p99'
              description: 'Its disk is overloaded or failing.'

  - name: StretchlogTransactionOpen
    interval: 1m
    input_series:
      - series: stretchlog_oldest_transaction_age_seconds{role="broker",region="a",node_id="1",topic="orders"}
        values: 0+60x10
    alert_rule_test:
      - { alertname: StretchlogTransactionOpen, eval_time: 5m, exp_alerts: [] }
      - alertname: StretchlogTransactionOpen
        eval_time: 6m
        exp_alerts:
          - exp_labels: { severity: "warning", topic: "orders" }
            exp_annotations:
              summary: 'A transaction on topic orders has been open for over 5 minutes'
              description: 'Consumers with read_committed wait for it. Restart its application. See docs/transactions.md.'

  - name: StretchlogBackfillStalled
    interval: 10s
    input_series:
      - series: stretchlog_backfill_stalled_ranges{role="broker",region="a",node_id="1"}
        values: 0x29 3x300
    alert_rule_test:
      - { alertname: StretchlogBackfillStalled, eval_time: 890s, exp_alerts: [] }
      - alertname: StretchlogBackfillStalled
        eval_time: 1200s
        exp_alerts:
          - exp_labels: { severity: "warning", role: "broker", region: "a", node_id: "1" }
            exp_annotations:
              summary: 'Node 1 has gaps that no reachable replica can fill'
              description: 'Bring back the brokers that hold the other two replicas.'

  - name: StretchlogHeapPressure
    interval: 10s
    input_series:
      - series: jvm_gc_collection_seconds_sum{role="broker",region="a",node_id="1",gc="G1 Young Generation"}
        values: 0+1x29 30+5x300
    alert_rule_test:
      - { alertname: StretchlogHeapPressure, eval_time: 590s, exp_alerts: [] }
      - alertname: StretchlogHeapPressure
        eval_time: 900s
        exp_alerts:
          - exp_labels: { severity: "warning", role: "broker", region: "a", node_id: "1" }
            exp_annotations:
              summary: 'Node 1 spends more than 20% of its time collecting garbage'
              description: 'Give it a larger heap.'

  - name: StretchlogProduceFailing
    interval: 10s
    input_series:
      - series: stretchlog_produced_batches_total{role="broker",region="a",node_id="1",result="failed"}
        values: 0+1x29 30+50x300
      - series: stretchlog_produced_batches_total{role="broker",region="a",node_id="1",result="acknowledged"}
        values: 0+100x29 3000+50x300
    alert_rule_test:
      - { alertname: StretchlogProduceFailing, eval_time: 410s, exp_alerts: [] }
      - alertname: StretchlogProduceFailing
        eval_time: 720s
        exp_alerts:
          - exp_labels: { severity: "critical", region: "a" }
            exp_annotations:
              summary: 'More than 5% of the batches produced in region a fail'
              description: 'The region is cut off, partitions have no leader, or a client sends invalid or unauthorized batches.'

  - name: StretchlogProduceSlow
    interval: 10s
    input_series:
      - series: stretchlog_produce_duration_seconds_bucket{role="broker",region="a",node_id="1",le="0.1"}
        values: 0+100x29 3000+50x300
      - series: stretchlog_produce_duration_seconds_bucket{role="broker",region="a",node_id="1",le="0.5"}
        values: 0+100x29 3000+100x300
      - series: stretchlog_produce_duration_seconds_bucket{role="broker",region="a",node_id="1",le="+Inf"}
        values: 0+100x29 3000+100x300
    alert_rule_test:
      - { alertname: StretchlogProduceSlow, eval_time: 590s, exp_alerts: [] }
      - alertname: StretchlogProduceSlow
        eval_time: 900s
        exp_alerts:
          - exp_labels: { severity: "warning", region: "a" }
            exp_annotations:
              summary: 'Produce p99 in region a is above 250 ms'
              description: 'Compare the WAL latency, the round trips and the CPU on the dashboard.'

  - name: StretchlogElectionsRecurring
    interval: 10s
    input_series:
      - series: stretchlog_elections_won_total{role="broker",region="a",node_id="1"}
        values: 0+0x29 0+5x300
      - series: stretchlog_ended_peer_sessions_total{role="broker",region="a",node_id="1"}
        values: 0+0x29 0+1x300
    alert_rule_test:
      - { alertname: StretchlogElectionsRecurring, eval_time: 1490s, exp_alerts: [] }
      - alertname: StretchlogElectionsRecurring
        eval_time: 1800s
        exp_alerts:
          - exp_labels: { severity: "warning", region: "a" }
            exp_annotations:
              summary: 'Peer sessions keep ending and leaders keep changing in region a'
              description: 'Look for a node that crashes or stalls repeatedly, or a link that flaps.'

  - name: A region that is down does not also raise StretchlogBrokersDown
    interval: 10s
    input_series:
      - series: stretchlog_cluster_brokers{role="controller",region="a",node_id="1001",target_region="c"}
        values: 3x330
      - series: stretchlog_cluster_brokers_up{role="controller",region="a",node_id="1001",target_region="c"}
        values: 3x29 0x300
    alert_rule_test:
      - { alertname: StretchlogBrokersDown, eval_time: 20m, exp_alerts: [] }

  - name: A certificate that expires in 15 days, then in 10, and then has expired
    interval: 1m
    input_series:
      - series: stretchlog_certificate_expiry_timestamp_seconds{node_id="1",certificate="client"}
        values: 1296000x9 864000x9 600x9
    alert_rule_test:
      - { alertname: StretchlogCertificateExpiring, eval_time: 5m, exp_alerts: [] }
      - alertname: StretchlogCertificateExpiring
        eval_time: 15m
        exp_alerts:
          - exp_labels: { severity: "warning", node_id: "1", certificate: "client" }
            exp_annotations:
              summary: 'The client certificate of node 1 expires within 14 days'
              description: 'Replace its files. See "Renewing certificates" in docs/security.md.'
      - { alertname: StretchlogCertificateExpiryImminent, eval_time: 15m, exp_alerts: [] }
      - alertname: StretchlogCertificateExpiryImminent
        eval_time: 25m
        exp_alerts:
          - exp_labels: { severity: "critical", node_id: "1", certificate: "client" }
            exp_annotations:
              summary: 'The client certificate of node 1 has expired or expires within a day'
              description: 'Replace its files. See "Renewing certificates" in docs/security.md.'
