# Alert rules for one twinkv cluster, scraped as the job "twinkv". Every storage node exports the same
# twinkv_cluster_* values, so the rules aggregate them. docs/operating/monitoring.md says what to do for each alert.
groups:
  - name: twinkv-cluster
    rules:
      # The last time of a maintenance after which sync has not returned.
      - record: job:twinkv_maintenance:last_timestamp_seconds
        expr: >-
          (max by (job) (twinkv_cluster_maintenance) == 1) * time()
          or job:twinkv_maintenance:last_timestamp_seconds unless on (job) min by (job) (twinkv_cluster_mode{mode="sync"}) == 1

      # After a maintenance, the catch-up has 5 minutes to start and an hour to finish.
      - record: job:twinkv_planned_async:age_seconds
        expr: >-
          time() - job:twinkv_maintenance:last_timestamp_seconds < 300
          or time() - job:twinkv_maintenance:last_timestamp_seconds < 3600 and on (job) max by (job) (twinkv_cluster_mode{mode="sync-recover"}) == 1

      - alert: TwinkvNotInSync
        expr: min by (job) (twinkv_cluster_mode{mode="sync"}) == 0 unless on (job) job:twinkv_planned_async:age_seconds
        labels: { severity: critical }
        annotations:
          summary: Acknowledged writes may be in the primary site only.

      - alert: TwinkvLongMaintenance
        expr: max by (job) (twinkv_cluster_maintenance) == 1
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: An operator has held the cluster in async mode for an hour.

      - alert: TwinkvControllerUnreachable
        expr: max by (job) (twinkv_controller_reachable) == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: No scraped node reaches a controller leader, so the mode is unknown and may be unable to change.

      - alert: TwinkvClusterDown
        expr: count by (job) (up{job="twinkv"}) unless count by (job) (twinkv_controller_reachable)
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: No storage node answers a scrape, so the cluster may serve no request.

      - alert: TwinkvShardsUnavailable
        expr: min by (job) (twinkv_cluster_unavailable_shards) > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} shards have no leader with a majority."

      - alert: TwinkvDataInOneSite
        expr: min by (job) (twinkv_cluster_single_site_writes) > 0 and min by (job) (twinkv_cluster_mode{mode="sync"}) == 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: The mode is sync, but some acknowledged writes are not confirmed in both sites.

      - alert: TwinkvShardsUnprotected
        expr: min by (job) (twinkv_cluster_unprotected_shards) > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "One more dead node would stop some of {{ $value }} shards."

      - alert: TwinkvWritesMissing
        expr: max by (job, state) (twinkv_cluster_open_recoveries) > 0
        labels: { severity: critical }
        annotations:
          summary: "A recovery may have dropped acknowledged writes, and their state is {{ $labels.state }}."

      - alert: TwinkvOpenConflicts
        expr: max by (job) (twinkv_cluster_open_conflicts) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} dropped transactions await a decision. Run `twinkv dr conflicts list`."

      - alert: TwinkvPromotionNotReady
        expr: min by (job) (twinkv_cluster_promotion_ready) == 0 unless on (job) job:twinkv_planned_async:age_seconds
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: The secondary site could not take over every shard if the primary were lost.

      - alert: TwinkvAsyncBlocked
        expr: max by (job) (twinkv_cluster_async_blocked) == 1
        labels: { severity: critical }
        annotations:
          summary: Writes fail until the secondary site returns or an operator forces async.

      - alert: TwinkvWritesHeld
        expr: max by (job) (twinkv_cluster_writes_held) == 1
        labels: { severity: critical }
        annotations:
          summary: All writes fail until an operator runs `twinkv dr resume-writes`.

      - alert: TwinkvArbiterUnavailable
        expr: max by (job) (twinkv_cluster_arbiter_unavailable) == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: The arbiter is down or fenced, so a link outage would stop writes.

      - alert: TwinkvAlarm
        expr: max by (job, kind) (twinkv_cluster_alarms) > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} alarms of kind {{ $labels.kind }} are raised."

      - alert: TwinkvCatchUpOutpaced
        expr: max by (job) (twinkv_cluster_catch_up_outpaced) == 1
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: Writes outpace catch-up, so the cluster is not returning to sync.

      - alert: TwinkvModeFlapping
        # A return to sync advances the state ID by 3. A promotion skips IDs.
        expr: >-
          max by (job) (max_over_time(twinkv_cluster_state_id[1h]) - min_over_time(twinkv_cluster_state_id[1h])) > 6
          unless max by (job) (twinkv_node_generation) > min by (job) (min_over_time((twinkv_node_generation > 0)[65m:1m]))
        labels: { severity: warning }
        annotations:
          summary: The cluster has entered async mode more than twice within an hour.

      - alert: TwinkvDegraded
        expr: max by (job) (twinkv_cluster_degraded) == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The cluster is degraded. "twinkv status" lists the reasons.

      - alert: TwinkvNodesUnhealthy
        expr: max by (job, role) (twinkv_cluster_unhealthy_nodes) > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} {{ $labels.role }} nodes are not up."

      - alert: TwinkvSlowWrites
        expr: histogram_quantile(0.99, sum by (job, le) (rate(twinkv_write_duration_seconds_bucket[5m]))) > 0.05
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The p99 write latency is {{ $value | humanizeDuration }}.

      - alert: TwinkvRequestsFailing
        expr: sum by (job, code) (rate(twinkv_responses_total{code=~"overloaded|timeout"}[5m])) > 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value | humanize }} requests a second end with {{ $labels.code }}."

  - name: twinkv-node
    rules:
      - alert: TwinkvProcessDown
        expr: up{job="twinkv"} == 0 or twinkv_node_responsive == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer."

      - alert: TwinkvDiskStalled
        expr: twinkv_node_disk_stalled == 1
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: The write-ahead log of {{ $labels.instance }} makes no progress.

      - alert: TwinkvDiskFilling
        expr: (twinkv_node_disk_writable_bytes > 0) / twinkv_node_disk_bytes < 0.15
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk left for puts."

      - alert: TwinkvDiskFull
        expr: twinkv_node_disk_writable_bytes == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: The shards of {{ $labels.instance }} refuse puts, because its disk is full.

      - alert: TwinkvDiskDamaged
        expr: twinkv_node_damaged_replicas > 0 or increase(twinkv_damaged_files_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has found unreadable data on its disk."

      - alert: TwinkvNodeRebuilt
        expr: twinkv_node_disk_epoch > min_over_time((twinkv_node_disk_epoch > 0)[1h:1m])
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has replaced an empty, rolled-back or corrupt data directory."

      - alert: TwinkvCertificateExpiring
        expr: twinkv_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: { severity: warning }
        annotations:
          summary: The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}.

      - alert: TwinkvClientCertificateExpiring
        expr: max by (job, name) (twinkv_client_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: { severity: warning }
        annotations:
          summary: The certificate of the client {{ $labels.name }} expires in {{ $value | humanizeDuration }}.

      - alert: TwinkvFeedLagging
        expr: max by (job) (twinkv_feed_lag_seconds) > 600
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: A consumer of the change feed is {{ $value | humanizeDuration }} behind.

      # twinkv-backup.timer runs every 30 minutes.
      - alert: TwinkvBackupOverdue
        expr: time() - max by (job) (twinkv_cluster_last_backup_timestamp_seconds) > 2 * 3600
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: No backup has finished for over two hours, or since the last promotion.
