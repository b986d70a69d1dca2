# Input for `promtool test rules`. Each fleet series is healthy for 10 minutes and then faulty.
rule_files: [../../packaging/prometheus/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'fhv_fleet_volumes{state="unknown"}', values: 0x10 2x50}
      - {series: 'fhv_fleet_volumes{state="degraded"}', values: 0x10 3x50}
      - {series: 'fhv_fleet_node_up{node="n0", instance="a"}', values: 1x10 0x50}
      - {series: 'fhv_fleet_node_up{node="n1", instance="a"}', values: 0x60}
      - {series: 'fhv_fleet_node_up{node="n1", instance="b"}', values: 1x60}
      - {series: 'fhv_fleet_node_slow{node="n1"}', values: 0x10 1x50}
      - {series: 'fhv_fleet_node_free_bytes{node="n1"}', values: 50x10 5x50}
      - {series: 'fhv_fleet_node_capacity_bytes{node="n1"}', values: 100x60}
      - {series: 'fhv_fleet_volumes_with_lost_writes', values: 0x10 1x50}
      - {series: 'fhv_fleet_volumes{state="detached"}', values: 0x10 1x50}
      - {series: 'fhv_fleet_volumes_damaged', values: 0x10 1x50}
      - {series: 'fhv_fleet_volumes_sharing_host', values: 0x10 1x50}
      - {series: 'fhv_fleet_view_incomplete', values: 0x10 1x50}
      - {series: 'fhv_fleet_stalled_moves', values: 0x10 1x50}
      - {series: 'fhv_fleet_node_draining{node="n2"}', values: 1x60}
      - {series: 'fhv_fleet_node_roles{node="n2"}', values: 4x60}
      - {series: 'fhv_fleet_node_moves{node="n2"}', values: 4x10 0x50}
      - {series: 'fhv_fleet_node_draining{node="n5"}', values: 1x60}
      - {series: 'fhv_fleet_node_roles{node="n5"}', values: 4x60}
      - {series: 'fhv_fleet_node_moves{node="n5"}', values: 1x60}
      - {series: 'fhv_fleet_moves', values: 5x10 1x50}
      - {series: 'fhv_orchestrator_scan_age_seconds', values: 5x10}
      - {series: 'fhv_checksum_repairs_total{instance="n3"}', values: _x11 1x90}
      - {series: 'fhv_store_log_damage_total{instance="n4"}', values: _x11 1x90}
      - {series: 'fhv_node_start_time_seconds{instance="n3"}', values: 1x100}
      - {series: 'fhv_node_start_time_seconds{instance="n4"}', values: 1x100}
    promql_expr_test:
      - {expr: 'ALERTS', eval_time: 10m, exp_samples: []}
      - expr: 'count by (alertname, node) (ALERTS{alertstate="firing"})'
        eval_time: 50m
        exp_samples:
          - {labels: '{alertname="FhvVolumeStateUnknown"}', value: 1}
          - {labels: '{alertname="FhvNodeSlow", node="n1"}', value: 1}
          - {labels: '{alertname="FhvWritesLost"}', value: 1}
          - {labels: '{alertname="FhvVolumeDamaged"}', value: 1}
          - {labels: '{alertname="FhvVolumeDegraded"}', value: 1}
          - {labels: '{alertname="FhvVolumeDetached"}', value: 1}
          - {labels: '{alertname="FhvNodeUnreachable", node="n0"}', value: 1}
          - {labels: '{alertname="FhvNodeAlmostFull", node="n1"}', value: 1}
          - {labels: '{alertname="FhvMembersShareHost"}', value: 1}
          - {labels: '{alertname="FhvViewIncomplete"}', value: 1}
          - {labels: '{alertname="FhvMoveStalled"}', value: 1}
          - {labels: '{alertname="FhvDrainBlocked", node="n2"}', value: 1}
          - {labels: '{alertname="FhvOrchestratorMissing"}', value: 1}
          - {labels: '{alertname="FhvChecksumMismatch"}', value: 2}
      - {expr: 'ALERTS{alertname="FhvChecksumMismatch"}', eval_time: 80m, exp_samples: []}
  # The scrape at minute 180 fails, and the counter does not change.
  - interval: 1m
    input_series:
      - {series: 'fhv_checksum_repairs_total{instance="n0"}', values: 1x179 stale 1x100}
      - {series: 'fhv_node_start_time_seconds{instance="n0"}', values: 1x179 stale 1x100}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="FhvChecksumMismatch"}', eval_time: 240m, exp_samples: []}
  # A restart between two scrapes, at minute 120, after which the counter has its former value.
  - interval: 1m
    input_series:
      - {series: 'fhv_store_log_damage_total{instance="n0"}', values: 1x200}
      - {series: 'fhv_node_start_time_seconds{instance="n0"}', values: 1x119 7200x80}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="FhvChecksumMismatch"}', eval_time: 110m, exp_samples: []}
      - expr: 'count(ALERTS{alertname="FhvChecksumMismatch"})'
        eval_time: 175m
        exp_samples: [{labels: '{}', value: 1}]
      - {expr: 'ALERTS{alertname="FhvChecksumMismatch"}', eval_time: 190m, exp_samples: []}
  - interval: 1m
    input_series:
      - {series: 'fhv_backup_interval_seconds{instance="a"}', values: 300x60}
      - {series: 'fhv_backup_listing_age_seconds{instance="a"}', values: 0x60}
      - {series: 'fhv_backup_lag_seconds{instance="a", volume="current"}', values: 300x60}
      - {series: 'fhv_backup_lag_seconds{instance="a", volume="late"}', values: 0+60x60}
    promql_expr_test:
      - {expr: 'ALERTS{alertname=~"FhvBackup.*"}', eval_time: 29m, exp_samples: []}
      - expr: 'count by (alertname, volume) (ALERTS{alertname=~"FhvBackup.*", alertstate="firing"})'
        eval_time: 32m
        exp_samples: [{labels: '{alertname="FhvBackupLagging", volume="late"}', value: 1}]
      - expr: 'count by (alertname) (ALERTS{alertname=~"FhvBackup.*", alertstate="firing"})'
        eval_time: 90m
        exp_samples: [{labels: '{alertname="FhvBackupMissing"}', value: 1}]
