# Prometheus alert rules for one cluster. alerts_test.yml tests them.
groups:
  - name: tidemark
    rules:
      - alert: TidemarkNodeDown
        expr: up{job="tidemark"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          description: Restart it. After --dead-node-timeout its replicas are rebuilt on other nodes.

      - alert: TidemarkNodeNotLive
        # A node exports no state until it has started.
        expr: tidemark_live == 0 or (up{job="tidemark"} == 1 unless on (instance) tidemark_live)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} runs, but its heartbeats are not acknowledged."
          description: Its /readyz gives the cause. Check its network path to the other regions, its disk and its clock.

      - alert: TidemarkNoSystemLeader
        expr: absent(tidemark_system_leader == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The system group has no leader."
          description: Leases cannot be renewed, so writes stop. Restore a majority of the system group's nodes.

      - alert: TidemarkRangesUnavailable
        expr: max(tidemark_unavailable_ranges) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} ranges cannot commit a write."
          description: tidemark status gives the cause. Restart the nodes that it lists as dead.

      - alert: TidemarkRangesUnderReplicated
        expr: max(tidemark_under_replicated_ranges) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} ranges lack a replica."
          description: Check that each region has a live node with free disk space.

      - alert: TidemarkFollowersBehind
        expr: >
          1 - sum by (region) (rate(tidemark_closed_timestamp_lag_seconds_bucket{le=~"3(\\.0)?"}[2m]))
            / sum by (region) (rate(tidemark_closed_timestamp_lag_seconds_count[2m])) > 0.01
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "Over 1% of the followers in {{ $labels.region }} cannot serve three-second-old reads."
          description: Run tidemark status for the cause.

      - alert: TidemarkClockOffset
        expr: tidemark_clock_healthy == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The wall clock of {{ $labels.instance }} differs from the cluster time."
          description: Check its time synchronization. If all nodes report this, run tidemark status, because a step of the cluster time may await your decision.

      - alert: TidemarkDiskFillingUp
        expr: tidemark_disk_available_bytes / tidemark_disk_total_bytes < 0.15
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has less than 15% of its disk free."
          description: Add nodes or disk space.

      - alert: TidemarkDiskLow
        expr: tidemark_disk_low == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is nearly out of disk space."
          description: Its replicas move to nodes that have space. A range refuses puts if it has no majority with space.

      - alert: TidemarkNodeDegraded
        expr: tidemark_degraded{cause!="space"} == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is much slower than its peers ({{ $labels.cause }}), and holds no leases."
          description: Run "tidemark status" for the measurements. Repair or decommission the node.

      - alert: TidemarkDiskStalled
        expr: tidemark_disk_stalled == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Syncs on {{ $labels.instance }} do not finish."
          description: Check the device. Other nodes take over the leases.

      - alert: TidemarkOverloaded
        expr: tidemark_engine_overloaded == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses writes because compactions are behind."
          description: Lower the write rate, or add nodes.

      - alert: TidemarkBackupOverdue
        # The threshold is between a daily run and the default backup_hold of 26 hours.
        # Only the system leader exports the age, and only after the first backup.
        expr: >
          max(tidemark_last_backup_age_seconds) > 25 * 3600
            or (max(tidemark_system_leader) == 1 unless max(tidemark_last_backup_age_seconds))
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The cluster has no backup from the last 25 hours."
          description: Check the output of tidemark backup. A chain cannot continue once backup_hold has passed.

      - alert: TidemarkCertificateExpiring
        expr: tidemark_certificate_expiration_timestamp_seconds - time() < 30 * 86400
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "A certificate of {{ $labels.instance }} expires within 30 days."
          description: Replace the files in --certs-dir. The node needs no restart.
