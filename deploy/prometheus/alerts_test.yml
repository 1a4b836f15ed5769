# Run with: promtool test rules deploy/prometheus/alerts_test.yml
rule_files: [alerts.yml]
tests:
  - name: async mode alerts, except during maintenance
    interval: 1m
    input_series:
      - { series: 'twinkv_cluster_mode{job="twinkv", instance="a", mode="sync"}', values: 1 0 0 }
      - { series: 'twinkv_cluster_maintenance{job="twinkv", instance="a"}', values: 0 0 1 }
    promql_expr_test:
      - { expr: 'ALERTS{alertstate="firing"}', eval_time: 0m, exp_samples: [] }
      - expr: 'count by (alertname) (ALERTS{alertstate="firing"})'
        eval_time: 1m
        exp_samples: [{ labels: '{alertname="TwinkvNotInSync"}', value: 1 }]
      - { expr: 'ALERTS{alertstate="firing"}', eval_time: 2m, exp_samples: [] }

  - name: the catch-up after a maintenance alerts only if it is late, and a later outage does at once
    interval: 1m
    input_series:
      - { series: 'twinkv_cluster_maintenance{job="returns"}', values: 1 0x70 }
      - { series: 'twinkv_cluster_mode{job="returns", mode="sync"}', values: 0 0 0 1 0 1x66 }
      - { series: 'twinkv_cluster_promotion_ready{job="returns"}', values: 0 0 0 1x68 }
      - { series: 'twinkv_cluster_maintenance{job="stays-async"}', values: 1 0x70 }
      - { series: 'twinkv_cluster_mode{job="stays-async", mode="sync"}', values: 0x70 }
      - { series: 'twinkv_cluster_maintenance{job="catches-up"}', values: 1 0x70 }
      - { series: 'twinkv_cluster_mode{job="catches-up", mode="sync"}', values: 0x70 }
      - { series: 'twinkv_cluster_mode{job="catches-up", mode="sync-recover"}', values: 0 1x70 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 2m, exp_samples: [] }
      - { expr: 'count by (job) (ALERTS)', eval_time: 4m, exp_samples: [{ labels: '{job="returns"}', value: 1 }] }
      - { expr: 'count by (job) (ALERTS)', eval_time: 5m, exp_samples: [{ labels: '{job="stays-async"}', value: 1 }] }
      - expr: 'count by (job) (ALERTS{alertname="TwinkvNotInSync"})'
        eval_time: 60m
        exp_samples: [{ labels: '{job="stays-async"}', value: 1 }, { labels: '{job="catches-up"}', value: 1 }]

  - name: the certificate of a client alerts until one node has seen its renewal
    interval: 1m
    input_series:
      - { series: 'twinkv_client_certificate_expiry_timestamp_seconds{job="twinkv", instance="a", name="ledger"}', values: 86400 86400 }
      - { series: 'twinkv_client_certificate_expiry_timestamp_seconds{job="twinkv", instance="b", name="ledger"}', values: 86400 31536000 }
    promql_expr_test:
      - { expr: 'count by (alertname) (ALERTS)', eval_time: 0m, exp_samples: [{ labels: '{alertname="TwinkvClientCertificateExpiring"}', value: 1 }] }
      - { expr: ALERTS, eval_time: 1m, exp_samples: [] }

  - name: held writes are critical
    interval: 1m
    input_series:
      - { series: 'twinkv_cluster_writes_held{job="twinkv", instance="a"}', values: 0 1 0 }
    promql_expr_test:
      - expr: 'count by (alertname) (ALERTS{alertstate="firing", severity="critical"})'
        eval_time: 1m
        exp_samples: [{ labels: '{alertname="TwinkvWritesHeld"}', value: 1 }]
      - { expr: 'ALERTS{alertstate="firing"}', eval_time: 2m, exp_samples: [] }

  - name: the loss of the primary site alerts from the secondary alone
    interval: 1m
    input_series:
      - { series: 'twinkv_controller_reachable{job="twinkv", instance="b"}', values: 1 0 0 }
    promql_expr_test:
      - expr: 'count by (alertname) (ALERTS{alertstate="firing"})'
        eval_time: 2m
        exp_samples: [{ labels: '{alertname="TwinkvControllerUnreachable"}', value: 1 }]

  - name: three switches to async alert, and the state IDs that a promotion skips do not
    interval: 1m
    input_series:
      - { series: 'twinkv_cluster_state_id{job="flapping"}', values: 1 2 5 8 }
      - { series: 'twinkv_node_generation{job="flapping"}', values: 0 1 1 1 }
      - { series: 'twinkv_cluster_state_id{job="promoted"}', values: 1 1 104 104 }
      - { series: 'twinkv_node_generation{job="promoted"}', values: 1 1 2 2 }
    promql_expr_test:
      - expr: 'count by (job) (ALERTS{alertname="TwinkvModeFlapping"})'
        eval_time: 3m
        exp_samples: [{ labels: '{job="flapping"}', value: 1 }]

  - name: a total outage is critical
    interval: 1m
    input_series:
      - { series: 'up{job="twinkv", instance="a"}', values: 1 0 0 0 0 }
      - { series: 'up{job="twinkv", instance="b"}', values: 1 1 1 0 0 }
      - { series: 'twinkv_controller_reachable{job="twinkv", instance="b"}', values: 1 1 1 stale }
    promql_expr_test:
      - { expr: 'ALERTS{severity="critical"}', eval_time: 2m, exp_samples: [] }
      - expr: 'count by (alertname) (ALERTS{alertstate="firing", severity="critical"})'
        eval_time: 4m
        exp_samples: [{ labels: '{alertname="TwinkvClusterDown"}', value: 1 }]

  - name: a rebuild alerts, and a first admission does not
    interval: 1m
    input_series:
      - { series: 'twinkv_node_disk_epoch{job="twinkv", instance="rebuilt"}', values: 1 1 0 2 }
      - { series: 'twinkv_node_disk_epoch{job="twinkv", instance="new"}', values: 0 0 1 1 }
    promql_expr_test:
      - expr: 'count by (alertname, instance) (ALERTS{alertstate="firing"})'
        eval_time: 3m
        exp_samples: [{ labels: '{alertname="TwinkvNodeRebuilt", instance="rebuilt"}', value: 1 }]

  - name: a certificate alerts 30 days before it expires
    interval: 1m
    input_series:
      - { series: 'twinkv_certificate_expiry_timestamp_seconds{job="twinkv", instance="29-days"}', values: 2505600 }
      - { series: 'twinkv_certificate_expiry_timestamp_seconds{job="twinkv", instance="31-days"}', values: 2678400 }
    promql_expr_test:
      - expr: 'count by (alertname, instance) (ALERTS{alertstate="firing"})'
        eval_time: 1m
        exp_samples: [{ labels: '{alertname="TwinkvCertificateExpiring", instance="29-days"}', value: 1 }]

  - name: an unknown count in sync mode, unprotected shards and alarms alert
    interval: 1m
    input_series:
      - { series: 'twinkv_cluster_mode{job="twinkv", mode="sync"}', values: 1 1 1 1 }
      - { series: 'twinkv_cluster_single_site_writes{job="twinkv"}', values: 0 Inf Inf Inf }
      - { series: 'twinkv_cluster_unprotected_shards{job="twinkv"}', values: 0 5 5 5 }
      - { series: 'twinkv_cluster_alarms{job="twinkv", kind="disk-full"}', values: _ 1 1 1 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 0m, exp_samples: [] }
      - expr: 'count by (alertname) (ALERTS{alertstate="firing"})'
        eval_time: 3m
        exp_samples:
          - { labels: '{alertname="TwinkvDataInOneSite"}', value: 1 }
          - { labels: '{alertname="TwinkvShardsUnprotected"}', value: 1 }
          - { labels: '{alertname="TwinkvAlarm"}', value: 1 }

  - name: a filling, a full and a damaged disk alert, even if the repair ends between two scrapes
    interval: 1m
    input_series:
      - { series: 'twinkv_node_disk_bytes{job="twinkv", instance="a"}', values: 100x5 }
      - { series: 'twinkv_node_disk_writable_bytes{job="twinkv", instance="a"}', values: 15 14 14 0 0 0 }
      - { series: 'twinkv_damaged_files_total{job="twinkv", instance="a"}', values: 0 0 0 0 1 1 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 0m, exp_samples: [] }
      - expr: 'count by (alertname) (ALERTS{alertstate="firing"})'
        eval_time: 2m
        exp_samples: [{ labels: '{alertname="TwinkvDiskFilling"}', value: 1 }]
      - expr: 'count by (alertname) (ALERTS{alertstate="firing"})'
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="TwinkvDiskFull"}', value: 1 }
          - { labels: '{alertname="TwinkvDiskDamaged"}', value: 1 }

  - name: a dead arbiter alerts after a minute, and a blocked switch at once
    interval: 1m
    input_series:
      - { series: 'twinkv_cluster_arbiter_unavailable{job="twinkv"}', values: 1 1 }
      - { series: 'twinkv_cluster_async_blocked{job="twinkv"}', values: 0 1 }
    promql_expr_test:
      - { expr: 'ALERTS{alertstate="firing"}', eval_time: 0m, exp_samples: [] }
      - expr: 'count by (alertname) (ALERTS{alertstate="firing"})'
        eval_time: 1m
        exp_samples:
          - { labels: '{alertname="TwinkvArbiterUnavailable"}', value: 1 }
          - { labels: '{alertname="TwinkvAsyncBlocked"}', value: 1 }

  - name: a backup is overdue after two and a half hours, until the next one
    interval: 1m
    input_series:
      - { series: 'twinkv_cluster_last_backup_timestamp_seconds{job="twinkv"}', values: 600x179 10800x5 }
    promql_expr_test:
      - { expr: 'ALERTS{alertstate="firing"}', eval_time: 160m, exp_samples: [] }
      - expr: 'count by (alertname) (ALERTS{alertstate="firing"})'
        eval_time: 162m
        exp_samples: [{ labels: '{alertname="TwinkvBackupOverdue"}', value: 1 }]
      - { expr: ALERTS, eval_time: 181m, exp_samples: [] }

  - name: a consumer of the change feed lags once it has been ten minutes behind for ten minutes
    interval: 1m
    input_series:
      - { series: 'twinkv_feed_lag_seconds{job="twinkv"}', values: 0+60x25 1x5 }
    promql_expr_test:
      - { expr: 'ALERTS{alertstate="firing"}', eval_time: 20m, exp_samples: [] }
      - expr: 'count by (alertname) (ALERTS{alertstate="firing"})'
        eval_time: 22m
        exp_samples: [{ labels: '{alertname="TwinkvFeedLagging"}', value: 1 }]
      - { expr: ALERTS, eval_time: 27m, exp_samples: [] }
