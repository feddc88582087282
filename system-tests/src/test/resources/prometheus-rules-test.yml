# promtool test rules. The cluster is healthy for 28 hours, and has every fault from then on.
rule_files: [../../../../deploy/prometheus-rules.yml]
evaluation_interval: 5m
tests:
  - interval: 5m
    input_series:
      - series: 'up{job="deltaspan-cluster"}'
        values: 1x336 0x24
      - series: 'deltaspan_accepting_jobs{job="deltaspan-cluster"}'
        values: 1x336 0x24
      - series: 'deltaspan_lost_parts{job="deltaspan-cluster"}'
        values: 0x336 3x24
      - series: 'deltaspan_under_replicated_parts{job="deltaspan-cluster"}'
        values: 0x336 7x24
      - series: 'deltaspan_nodes{job="deltaspan-cluster", state="down"}'
        values: 0x336 1x24
      - series: 'deltaspan_headroom_bytes{job="deltaspan-cluster"}'
        values: 30x336 -1x24
      - series: 'deltaspan_catalog_bytes{job="deltaspan-cluster"}'
        values: 70x336 90x24
      - series: 'deltaspan_misplaced_parts{job="deltaspan-cluster"}'
        values: 0x360
      - series: 'deltaspan_capacity_bytes{job="deltaspan-cluster"}'
        values: 100x360
      - series: 'deltaspan_catalog_limit_bytes{job="deltaspan-cluster"}'
        values: 100x360
      - series: 'deltaspan_snapshots{job="deltaspan-cluster"}'
        values: 2x360
      # These two last succeed in the third hour, while other jobs go on.
      - series: 'deltaspan_last_success_timestamp_seconds{job="deltaspan-cluster", kind="sssp", user="nightly"}'
        values: 0x35 10800x324
      - series: 'deltaspan_last_success_timestamp_seconds{job="deltaspan-cluster", kind="backup", user="root"}'
        values: 0x35 10800x324
      - series: 'deltaspan_last_success_timestamp_seconds{job="deltaspan-cluster", kind="sssp", user="ada"}'
        values: 0+300x360
    promql_expr_test:
      - expr: count(ALERTS)
        eval_time: 28h
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30h
        exp_samples:
          - {labels: '{alertname="DeltaspanUnavailable"}', value: 1}
          - {labels: '{alertname="DeltaspanRefusingJobs"}', value: 1}
          - {labels: '{alertname="DeltaspanDataLost"}', value: 1}
          - {labels: '{alertname="DeltaspanRedundancyLost"}', value: 1}
          - {labels: '{alertname="DeltaspanNodeDown"}', value: 1}
          - {labels: '{alertname="DeltaspanLowRoomForRepair"}', value: 1}
          - {labels: '{alertname="DeltaspanNoRoomForRepair"}', value: 1}
          - {labels: '{alertname="DeltaspanCatalogNearlyFull"}', value: 1}
          - {labels: '{alertname="DeltaspanNightlyRunMissed"}', value: 1}
          - {labels: '{alertname="DeltaspanBackupOld"}', value: 1}
  - name: jobs that have never run
    interval: 5m
    input_series:
      - series: 'deltaspan_snapshots{job="deltaspan-cluster"}'
        values: 2x12
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1h
        exp_samples:
          - {labels: '{alertname="DeltaspanNightlyRunMissed"}', value: 1}
          - {labels: '{alertname="DeltaspanBackupOld"}', value: 1}
