# Alert rules for the metrics of the orchestrator and the nodes. Several orchestrators report the same fleet, so each
# rule aggregates over them. The runbooks are in docs/runbooks/faults.md.
groups:
  - name: fhv
    rules:
      - alert: FhvVolumeStateUnknown
        expr: max(fhv_fleet_volumes{state="unknown"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} volumes lack a majority. fhv scan names the nodes that they need."
      - alert: FhvWritesLost
        expr: max(fhv_fleet_volumes_with_lost_writes) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} volumes refuse I/O because both copies lost writes. See fhv status."
      - alert: FhvVolumeDamaged
        expr: max(fhv_fleet_volumes_damaged) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} volumes have differing copies, lost sectors or a blocked restore. See fhv status."
      - alert: FhvVolumeDegraded
        expr: max(fhv_fleet_volumes{state="degraded"}) > 0
        for: 30m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} volumes have fewer than two complete, serving copies. See fhv status."
      - alert: FhvVolumeDetached
        expr: max(fhv_fleet_volumes{state="detached"}) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} volumes refuse I/O after a detach verb or during an offline move. See fhv scan."
      - alert: FhvNodeUnreachable
        expr: max by (node, rack) (fhv_fleet_node_up) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.node }} in rack {{ $labels.rack }} answers no orchestrator."
      - alert: FhvNodeSlow
        expr: max by (node, rack) (fhv_fleet_node_slow) == 1
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.node }} in rack {{ $labels.rack }} is slow. fhv status gives the cause."
      - alert: FhvMembersShareHost
        expr: max(fhv_fleet_volumes_sharing_host) > 0
        for: 30m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} volumes have two members on one host. See fhv status."
      - alert: FhvViewIncomplete
        expr: min(fhv_fleet_view_incomplete) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "So many nodes are unreachable that volumes may be down without being counted."
      - alert: FhvNodeAlmostFull
        expr: min by (node, rack) (fhv_fleet_node_free_bytes / fhv_fleet_node_capacity_bytes) < 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.node }} has {{ $value | humanizePercentage }} of its capacity free."
      - alert: FhvMoveStalled
        expr: max(fhv_fleet_stalled_moves) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} moves make no progress. fhv status gives the causes."
      - alert: FhvDrainBlocked
        expr: >-
          min by (node, rack) (fhv_fleet_node_roles and fhv_fleet_node_draining == 1) > 0
          and max by (node, rack) (fhv_fleet_node_moves) == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Draining node {{ $labels.node }} holds {{ $value }} roles, and none of its volumes is moving."
      - alert: FhvOrchestratorMissing
        expr: absent(fhv_orchestrator_scan_age_seconds < 300)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "No orchestrator has scanned the fleet recently. I/O continues, but repairs do not start."
      - alert: FhvBackupLagging
        expr: >-
          (fhv_backup_lag_seconds or label_replace(fhv_backup_listing_age_seconds, "volume", "(listing)", "", ""))
          > on (job, instance) group_left 3 * fhv_backup_interval_seconds + 900
        labels: {severity: warning}
        annotations:
          summary: "The standby's copy of {{ $labels.volume }} is {{ $value | humanizeDuration }} old."
      - alert: FhvBackupMissing
        expr: last_over_time(fhv_backup_interval_seconds[1d]) unless fhv_backup_interval_seconds
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The backup service at {{ $labels.instance }} has stopped."
      - alert: FhvChecksumMismatch
        # A counter is absent until its first event, which increase() would therefore miss. A restart resets it,
        # so the last term covers the processes that have started within the hour. last_over_time bridges failed scrapes.
        expr: >-
          (fhv_checksum_repairs_total > 0
              unless fhv_checksum_repairs_total == last_over_time(fhv_checksum_repairs_total[1d] offset 1h))
          or (fhv_scrub_failures_total > 0
              unless fhv_scrub_failures_total == last_over_time(fhv_scrub_failures_total[1d] offset 1h))
          or (fhv_store_log_damage_total > 0
              unless fhv_store_log_damage_total == last_over_time(fhv_store_log_damage_total[1d] offset 1h))
          or (fhv_store_index_repairs_total > 0
              unless fhv_store_index_repairs_total == last_over_time(fhv_store_index_repairs_total[1d] offset 1h))
          or (fhv_store_salvaged_copies_total > 0
              unless fhv_store_salvaged_copies_total == last_over_time(fhv_store_salvaged_copies_total[1d] offset 1h))
          or (((fhv_checksum_repairs_total or fhv_scrub_failures_total or fhv_store_log_damage_total
                or fhv_store_index_repairs_total or fhv_store_salvaged_copies_total) > 0)
              unless fhv_node_start_time_seconds == last_over_time(fhv_node_start_time_seconds[1d] offset 1h))
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found corrupt data on its disk. Drain it and replace the disk."
