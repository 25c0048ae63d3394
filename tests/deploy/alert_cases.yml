# For `promtool test rules`. Gateway a reaches the cluster. Gateway b is isolated in the first case,
# and absent from the others. Each case names every alert that fires, so a false one fails it.
rule_files: [../../deploy/monitoring/alerts.yml]
evaluation_interval: 1m
tests:
  - name: an isolated gateway of a healthy cluster raises only its own alert
    interval: 1m
    input_series:
      - { series: 'up{job="spectrum-watch",instance="a"}', values: 1+0x90 }
      - { series: 'spectrum_watch_serving{job="spectrum-watch",instance="a"}', values: 1+0x90 }
      - { series: 'spectrum_watch_last_map_age_seconds{job="spectrum-watch",instance="a"}', values: 0.05+0x90 }
      - { series: 'spectrum_watch_map_latency_seconds{job="spectrum-watch",instance="a",quantile="0.99"}', values: 0.06+0x90 }
      - { series: 'spectrum_watch_latency_budget_seconds{job="spectrum-watch",instance="a"}', values: 0.1+0x90 }
      - { series: 'spectrum_watch_frames_total{job="spectrum-watch",instance="a",status="insufficient"}', values: 500+0x90 }
      - { series: 'spectrum_watch_map_status{job="spectrum-watch",instance="a",status="insufficient"}', values: 0+0x90 }
      - { series: 'spectrum_watch_awaiting_recovery_frames{job="spectrum-watch",instance="a"}', values: 0+0x90 }
      - { series: 'spectrum_watch_recovered_maps_total{job="spectrum-watch",instance="a"}', values: 500+0x90 }
      - { series: 'spectrum_watch_band_saturated{job="spectrum-watch",instance="a"}', values: 0+0x90 }
      - { series: 'spectrum_watch_quorum_margin{job="spectrum-watch",instance="a"}', values: 300+0x90 }
      - { series: 'spectrum_watch_roster_size{job="spectrum-watch",instance="a"}', values: 800+0x90 }
      - { series: 'spectrum_watch_region_coverage_ratio{job="spectrum-watch",instance="a",region="north"}', values: 1+0x90 }
      - { series: 'spectrum_watch_region_late_ratio{job="spectrum-watch",instance="a",region="north"}', values: 0.01+0x90 }
      - { series: 'spectrum_watch_radio_clock_offset_seconds{job="spectrum-watch",instance="a",receiver="3"}', values: -0.01+0x90 }
      - { series: 'spectrum_watch_index_lag_frames{job="spectrum-watch",instance="a"}', values: 10+0x90 }
      - { series: 'spectrum_watch_coordinator_reachable{job="spectrum-watch",instance="a",coordinator="1"}', values: 1+0x90 }
      - { series: 'spectrum_watch_connected_aggregators{job="spectrum-watch",instance="a"}', values: 1+0x90 }
      - { series: 'spectrum_watch_aggregator_slow{job="spectrum-watch",instance="a",aggregator="0"}', values: 0+0x90 }
      - { series: 'spectrum_watch_solver_usable{job="spectrum-watch",instance="a",solver="0"}', values: 1+0x90 }
      - { series: 'spectrum_watch_holder_serving{job="spectrum-watch",instance="a",holder="0"}', values: 1+0x90 }
      - { series: 'spectrum_watch_holder_free_bytes{job="spectrum-watch",instance="a",holder="0"}', values: 1000000000+0x90 }
      - { series: 'spectrum_watch_certificate_expiry_timestamp_seconds{job="spectrum-watch",instance="a",certificate="authority"}', values: 9000000+0x90 }
      - { series: 'spectrum_watch_events_total{job="spectrum-watch",instance="a",node="holder-0",event="write_errors"}', values: 7+0x90 }
      - { series: 'up{job="spectrum-watch",instance="b"}', values: 1+0x90 }
      - { series: 'spectrum_watch_serving{job="spectrum-watch",instance="b"}', values: 0+0x90 }
      - { series: 'spectrum_watch_last_map_age_seconds{job="spectrum-watch",instance="b"}', values: 600+0x90 }
      - { series: 'spectrum_watch_map_latency_seconds{job="spectrum-watch",instance="b",quantile="0.99"}', values: 3+0x90 }
      - { series: 'spectrum_watch_latency_budget_seconds{job="spectrum-watch",instance="b"}', values: 0.1+0x90 }
      - { series: 'spectrum_watch_frames_total{job="spectrum-watch",instance="b",status="insufficient"}', values: 0+0x90 }
      - { series: 'spectrum_watch_map_status{job="spectrum-watch",instance="b",status="insufficient"}', values: 1+0x90 }
      - { series: 'spectrum_watch_awaiting_recovery_frames{job="spectrum-watch",instance="b"}', values: 90+0x90 }
      - { series: 'spectrum_watch_recovered_maps_total{job="spectrum-watch",instance="b"}', values: 0+0x90 }
      - { series: 'spectrum_watch_band_saturated{job="spectrum-watch",instance="b"}', values: 1+0x90 }
      - { series: 'spectrum_watch_quorum_margin{job="spectrum-watch",instance="b"}', values: -9+0x90 }
      - { series: 'spectrum_watch_roster_size{job="spectrum-watch",instance="b"}', values: 800+0x90 }
      - { series: 'spectrum_watch_region_coverage_ratio{job="spectrum-watch",instance="b",region="north"}', values: 0+0x90 }
      - { series: 'spectrum_watch_index_lag_frames{job="spectrum-watch",instance="b"}', values: 0+0x90 }
      - { series: 'spectrum_watch_coordinator_reachable{job="spectrum-watch",instance="b",coordinator="1"}', values: 0+0x90 }
      - { series: 'spectrum_watch_connected_aggregators{job="spectrum-watch",instance="b"}', values: 0+0x90 }
      - { series: 'spectrum_watch_aggregator_slow{job="spectrum-watch",instance="b",aggregator="0"}', values: 0+0x90 }
      - { series: 'spectrum_watch_solver_usable{job="spectrum-watch",instance="b",solver="0"}', values: 0+0x90 }
      - { series: 'spectrum_watch_holder_serving{job="spectrum-watch",instance="b",holder="0"}', values: 0+0x90 }
      - { series: 'spectrum_watch_certificate_expiry_timestamp_seconds{job="spectrum-watch",instance="b",certificate="authority"}', values: 9000000+0x90 }
    promql_expr_test:
      - expr: &firing count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples: []
      - expr: *firing
        eval_time: 90m
        exp_samples:
          - { labels: '{alertname="SpectrumWatchGatewayDown"}', value: 1 }
  - name: no gateway is scraped
    interval: 1m
    input_series:
      - { series: 'up{job="spectrum-watch",instance="a"}', values: 1 1 0x10 }
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples: []
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="SpectrumWatchUnmonitored"}', value: 1 }
          - { labels: '{alertname="SpectrumWatchGatewayDown"}', value: 1 }
  - name: the job has another name
    interval: 1m
    input_series:
      - { series: 'up{job="other"}', values: 1x10 }
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="SpectrumWatchUnmonitored"}', value: 1 }
  - name: the holders are down
    interval: 1m
    input_series:
      - { series: 'up{job="spectrum-watch",instance="a"}', values: 1x90 }
      - { series: 'spectrum_watch_serving{job="spectrum-watch",instance="a"}', values: 1 0x10 }
      - { series: 'spectrum_watch_last_map_age_seconds{job="spectrum-watch",instance="a"}', values: 0+60x10 }
      - { series: 'spectrum_watch_holder_serving{job="spectrum-watch",instance="a",holder="0"}', values: 1 0x10 }
    promql_expr_test:
      - expr: *firing
        eval_time: 1m
        exp_samples: []
      - expr: *firing
        eval_time: 4m
        exp_samples:
          - { labels: '{alertname="SpectrumWatchMapsStopped"}', value: 1 }
          - { labels: '{alertname="SpectrumWatchNoGatewayServes"}', value: 1 }
          - { labels: '{alertname="SpectrumWatchGatewayDown"}', value: 1 }
          - { labels: '{alertname="SpectrumWatchHolderDown"}', value: 1 }
  - name: the log is ahead of the clocks
    interval: 1m
    input_series:
      - { series: 'up{job="spectrum-watch",instance="a"}', values: 1x90 }
      - { series: 'spectrum_watch_last_map_age_seconds{job="spectrum-watch",instance="a"}', values: -60+0x10 }
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="SpectrumWatchMapsStopped"}', value: 1 }
  - name: the first insufficient frame alerts, and the alert ends
    interval: 1m
    input_series:
      - { series: 'up{job="spectrum-watch",instance="a"}', values: 1x90 }
      - { series: 'spectrum_watch_frames_total{job="spectrum-watch",instance="a",status="insufficient"}', values: 0 0 0 1x20 }
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples: []
      - expr: *firing
        eval_time: 4m
        exp_samples:
          - { labels: '{alertname="SpectrumWatchInsufficientFrames"}', value: 1 }
      - expr: *firing
        eval_time: 10m
        exp_samples: []
  - name: a restart of the gateway counts no frame
    interval: 1m
    input_series:
      - { series: 'up{job="spectrum-watch",instance="a"}', values: 1x90 }
      - { series: 'spectrum_watch_frames_total{job="spectrum-watch",instance="a",status="insufficient"}', values: 9x10 0x10 }
    promql_expr_test:
      - expr: *firing
        eval_time: 12m
        exp_samples: []
  - name: the quorum is lost, and recovery stalls after a while
    interval: 1m
    input_series:
      - { series: 'up{job="spectrum-watch",instance="a"}', values: 1x90 }
      - { series: 'spectrum_watch_serving{job="spectrum-watch",instance="a"}', values: 1x40 }
      - { series: 'spectrum_watch_map_status{job="spectrum-watch",instance="a",status="insufficient"}', values: 1x8 0x30 }
      - { series: 'spectrum_watch_quorum_margin{job="spectrum-watch",instance="a"}', values: -5+0x8 300x30 }
      - { series: 'spectrum_watch_roster_size{job="spectrum-watch",instance="a"}', values: 800x40 }
      - { series: 'spectrum_watch_awaiting_recovery_frames{job="spectrum-watch",instance="a"}', values: 900x40 }
      - { series: 'spectrum_watch_recovered_maps_total{job="spectrum-watch",instance="a"}', values: 0+10x15 150x25 }
    promql_expr_test:
      - expr: *firing
        eval_time: 7m
        exp_samples:
          - { labels: '{alertname="SpectrumWatchQuorumLost"}', value: 1 }
          - { labels: '{alertname="SpectrumWatchQuorumMarginLow"}', value: 1 }
      - expr: *firing
        eval_time: 20m
        exp_samples: []
      - expr: *firing
        eval_time: 35m
        exp_samples:
          - { labels: '{alertname="SpectrumWatchRecoveryStalled"}', value: 1 }
  - name: single servers fail
    interval: 1m
    input_series:
      - { series: 'up{job="spectrum-watch",instance="a"}', values: 1x90 }
      - { series: 'spectrum_watch_coordinator_reachable{job="spectrum-watch",instance="a",coordinator="1"}', values: 1 0x30 }
      - { series: 'spectrum_watch_connected_aggregators{job="spectrum-watch",instance="a"}', values: 2 1x30 }
      - { series: 'spectrum_watch_aggregator_slow{job="spectrum-watch",instance="a",aggregator="0"}', values: 0x30 }
      - { series: 'spectrum_watch_aggregator_slow{job="spectrum-watch",instance="a",aggregator="1"}', values: 0 1x30 }
      - { series: 'spectrum_watch_solver_usable{job="spectrum-watch",instance="a",solver="0"}', values: 1 0x30 }
      - { series: 'spectrum_watch_index_lag_frames{job="spectrum-watch",instance="a"}', values: 0+7000x30 }
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples: []
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="SpectrumWatchCoordinatorDown"}', value: 1 }
          - { labels: '{alertname="SpectrumWatchAggregatorDown"}', value: 1 }
          - { labels: '{alertname="SpectrumWatchAggregatorSlow"}', value: 1 }
          - { labels: '{alertname="SpectrumWatchSolverUnusable"}', value: 1 }
          - { labels: '{alertname="SpectrumWatchIndexLagging"}', value: 1 }
  - name: maps and receivers degrade
    interval: 1m
    input_series:
      - { series: 'up{job="spectrum-watch",instance="a"}', values: 1x90 }
      - { series: 'spectrum_watch_map_latency_seconds{job="spectrum-watch",instance="a",quantile="0.99"}', values: 0.2x30 }
      - { series: 'spectrum_watch_latency_budget_seconds{job="spectrum-watch",instance="a"}', values: 0.1x30 }
      - { series: 'spectrum_watch_band_saturated{job="spectrum-watch",instance="a"}', values: 1x30 }
      - { series: 'spectrum_watch_region_coverage_ratio{job="spectrum-watch",instance="a",region="north"}', values: 0.5x30 }
      - { series: 'spectrum_watch_region_late_ratio{job="spectrum-watch",instance="a",region="north"}', values: 0.2x30 }
      - { series: 'spectrum_watch_radio_fault{job="spectrum-watch",instance="a",receiver="3",fault="stuck"}', values: 1x30 }
      - { series: 'spectrum_watch_radio_clock_offset_seconds{job="spectrum-watch",instance="a",receiver="3"}', values: -0.08+0x30 }
    promql_expr_test:
      - expr: *firing
        eval_time: 4m
        exp_samples: []
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="SpectrumWatchMapsLate"}', value: 1 }
          - { labels: '{alertname="SpectrumWatchBandSaturated"}', value: 1 }
          - { labels: '{alertname="SpectrumWatchRegionUncovered"}', value: 1 }
          - { labels: '{alertname="SpectrumWatchRegionLate"}', value: 1 }
          - { labels: '{alertname="SpectrumWatchRadioFault"}', value: 1 }
          - { labels: '{alertname="SpectrumWatchRadioClockOffset"}', value: 1 }
  - name: one of two disks fills within a week
    interval: 1m
    input_series:
      - { series: 'up{job="spectrum-watch",instance="a"}', values: 1x90 }
      - { series: 'spectrum_watch_holder_free_bytes{job="spectrum-watch",instance="a",holder="0"}', values: 9000-1x90 }
      - { series: 'spectrum_watch_holder_free_bytes{job="spectrum-watch",instance="a",holder="1"}', values: 11000-1x90 }
    promql_expr_test:
      - expr: *firing
        eval_time: 30m
        exp_samples: []
      - expr: *firing
        eval_time: 80m
        exp_samples:
          - { labels: '{alertname="SpectrumWatchHolderDiskFilling"}', value: 1 }
  - name: a certificate has 60 days left after 10 minutes
    interval: 1m
    input_series:
      - { series: 'up{job="spectrum-watch",instance="a"}', values: 1x90 }
      - { series: 'spectrum_watch_certificate_expiry_timestamp_seconds{job="spectrum-watch",instance="a",certificate="gateway-0"}', values: 5184600x30 }
    promql_expr_test:
      - expr: *firing
        eval_time: 9m
        exp_samples: []
      - expr: *firing
        eval_time: 11m
        exp_samples:
          - { labels: '{alertname="SpectrumWatchCertificateExpiring"}', value: 1 }
  - name: the first event of a node alerts
    interval: 1m
    input_series:
      - { series: 'up{job="spectrum-watch",instance="a"}', values: 1x90 }
      - { series: 'spectrum_watch_events_total{job="spectrum-watch",instance="a",node="receiver-3",event="receiver_disk_errors"}', values: 0 0 1x30 }
      - { series: 'spectrum_watch_events_total{job="spectrum-watch",instance="a",node="holder-0",event="completed_scrubs"}', values: 0 0 1x30 }
      - { series: 'spectrum_watch_events_total{job="spectrum-watch",instance="a",node="aggregator-0",event="aggregator_duplicate_identities"}', values: 0 0 1x30 }
    promql_expr_test:
      - expr: *firing
        eval_time: 1m
        exp_samples: []
      - expr: *firing
        eval_time: 3m
        exp_samples:
          - { labels: '{alertname="SpectrumWatchStorageErrors"}', value: 1 }
          - { labels: '{alertname="SpectrumWatchDuplicateIdentity"}', value: 1 }
      - expr: *firing
        eval_time: 20m
        exp_samples: []
