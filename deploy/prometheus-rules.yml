# Alerting rules for the scrape jobs of docs/operations.md. Adapt the user and the two ages.
groups:
  - name: deltaspan
    rules:
      - alert: DeltaspanUnavailable
        expr: up{job="deltaspan-cluster"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The cluster has no leader, or the scraped node is down.
      - alert: DeltaspanRefusingJobs
        expr: deltaspan_accepting_jobs == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: The cluster refuses jobs; 'deltaspan cluster status' has the reason.
      - alert: DeltaspanDataLost
        expr: deltaspan_lost_parts > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Some parts have no copy on a live machine.
      - alert: DeltaspanRedundancyLost
        expr: >-
          deltaspan_under_replicated_parts > 0 or deltaspan_misplaced_parts > 0
          or deltaspan_uncounted_nodes > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Copies are missing, misplaced or uncounted, and repair has not replaced them.
      - alert: DeltaspanNodeDown
        expr: deltaspan_nodes{state=~"down|excluded"} > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: A node is down or excluded.
      - alert: DeltaspanLowRoomForRepair
        expr: deltaspan_headroom_bytes < 0.2 * deltaspan_capacity_bytes
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Less than a fifth of the capacity is left; prune or add machines.
      - alert: DeltaspanNoRoomForRepair
        expr: deltaspan_headroom_bytes < 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: The loss of two machines may not be repaired; prune or add machines.
      - alert: DeltaspanCatalogNearlyFull
        expr: deltaspan_catalog_bytes > 0.8 * deltaspan_catalog_limit_bytes
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The catalog is near its limit; prune jobs.
      - alert: DeltaspanNightlyRunMissed
        expr: >-
          deltaspan_snapshots unless on (job, instance)
          time() - deltaspan_last_success_timestamp_seconds{kind="sssp", user="nightly"} < 26 * 3600
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The user nightly has completed no search for 26 hours.
      - alert: DeltaspanBackupOld
        expr: >-
          deltaspan_snapshots > 0 unless on (job, instance)
          time() - deltaspan_last_success_timestamp_seconds{kind="backup"} < 26 * 3600
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The cluster has no backup from the last 26 hours.
