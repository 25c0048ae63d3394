# Prometheus alert rules. Scrape all gateways of a cluster in one job, whose name starts with
# "spectrum-watch". Each gateway reports the whole cluster, so a rule about the cluster takes the
# best report, and one isolated gateway raises only its own alerts.
groups:
  - name: spectrum-watch-maps
    rules:
      - alert: SpectrumWatchMapsStopped
        expr: min by (job) (abs(spectrum_watch_last_map_age_seconds)) > 5
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "The latest map is {{ $value | humanizeDuration }} from the gateways' clocks. Run `spectrum-watch status`."
      - alert: SpectrumWatchMapsLate
        expr: >-
          min by (job) (spectrum_watch_map_latency_seconds{quantile="0.99"})
          > max by (job) (spectrum_watch_latency_budget_seconds)
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The maps' p99 latency is {{ $value | humanizeDuration }}. Run `spectrum-watch explain`."
      - alert: SpectrumWatchInsufficientFrames
        expr: max by (job) (increase(spectrum_watch_frames_total{status="insufficient"}[5m])) > 0
        labels: { severity: warning }
        annotations:
          summary: "Frames of the last 5 minutes had no live map."
      - alert: SpectrumWatchQuorumLost
        expr: min by (job) (spectrum_watch_map_status{status="insufficient"} and on (job, instance) spectrum_watch_serving == 1) == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Under 60% of the roster contributes, so frames get no map."
      - alert: SpectrumWatchRecoveryStalled
        expr: >-
          min by (job) (spectrum_watch_awaiting_recovery_frames) > 0
          and max by (job) (increase(spectrum_watch_recovered_maps_total[10m])) == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} frames await recovery, and none was recovered for 10 minutes."
      - alert: SpectrumWatchBandSaturated
        expr: min by (job) (spectrum_watch_band_saturated) == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Maps are saturated, so no channel is known to be idle."

  - name: spectrum-watch-receivers
    rules:
      - alert: SpectrumWatchQuorumMarginLow
        expr: max by (job) (spectrum_watch_quorum_margin / spectrum_watch_roster_size) < 0.1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Under 70% of the roster contributes. Run `spectrum-watch fleet`."
      - alert: SpectrumWatchRegionUncovered
        expr: max by (job, region) (spectrum_watch_region_coverage_ratio) < 0.6
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Only {{ $value | humanizePercentage }} of region {{ $labels.region }} contributes."
      - alert: SpectrumWatchRegionLate
        expr: min by (job, region) (spectrum_watch_region_late_ratio) > 0.1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "The links of region {{ $labels.region }} are too slow for the deadlines."
      - alert: SpectrumWatchRadioFault
        expr: max by (job, receiver, fault) (spectrum_watch_radio_fault) == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The radio of receiver-{{ $labels.receiver }} has the fault {{ $labels.fault }}."
      - alert: SpectrumWatchRadioClockOffset
        expr: min by (job, receiver) (abs(spectrum_watch_radio_clock_offset_seconds)) > 0.05
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "The clock of receiver-{{ $labels.receiver }}'s radio is off by {{ $value | humanizeDuration }}."

  - name: spectrum-watch-servers
    rules:
      - alert: SpectrumWatchUnmonitored
        expr: max by (job) (up{job=~"spectrum-watch.*"}) == 0 or absent(up{job=~"spectrum-watch.*"})
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Prometheus scrapes no gateway."
      - alert: SpectrumWatchNoGatewayServes
        expr: max by (job) (spectrum_watch_serving) == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "No gateway reaches a serving holder."
      - alert: SpectrumWatchGatewayDown
        expr: up{job=~"spectrum-watch.*"} == 0 or spectrum_watch_serving == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Gateway {{ $labels.instance }} cannot be scraped, or reaches no serving holder."
      - alert: SpectrumWatchIndexLagging
        expr: spectrum_watch_index_lag_frames > 6000
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The index of {{ $labels.instance }} is {{ $value }} frames behind, and so are its alerts."
      - alert: SpectrumWatchCoordinatorDown
        expr: max by (job, coordinator) (spectrum_watch_coordinator_reachable) == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "No gateway reaches coordinator-{{ $labels.coordinator }}."
      - alert: SpectrumWatchAggregatorDown
        expr: >-
          max by (job) (spectrum_watch_connected_aggregators)
          < count by (job) (max by (job, aggregator) (spectrum_watch_aggregator_slow))
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Only {{ $value }} aggregators answer."
      - alert: SpectrumWatchAggregatorSlow
        expr: max by (job, aggregator) (spectrum_watch_aggregator_slow) == 1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "The receivers of aggregator-{{ $labels.aggregator }} have moved to their backups."
      - alert: SpectrumWatchSolverUnusable
        expr: max by (job, solver) (spectrum_watch_solver_usable) == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "solver-{{ $labels.solver }} is down or too slow to take frames."
      - alert: SpectrumWatchHolderDown
        expr: max by (job, holder) (spectrum_watch_holder_serving) == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "holder-{{ $labels.holder }} is down or recovering."
      - alert: SpectrumWatchHolderDiskFilling
        expr: max by (job, holder) (predict_linear(spectrum_watch_holder_free_bytes[6h], 7 * 86400)) < 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "The disk of holder-{{ $labels.holder }} fills within 7 days."
      - alert: SpectrumWatchCertificateExpiring
        expr: min by (job, certificate) (spectrum_watch_certificate_expiry_timestamp_seconds) - time() < 60 * 86400
        labels: { severity: warning }
        annotations:
          summary: "The certificate of {{ $labels.certificate }} expires within 60 days."
      - alert: SpectrumWatchStorageErrors
        expr: >-
          max by (job, node, event) (increase(spectrum_watch_events_total{event=~
          "(read|write|receiver_disk)_errors|corrupt_databases|damaged_blocks|receiver_(damaged_measurements|refused_log_full)"
          }[15m])) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} reports {{ $labels.event }}. Check its disk."
      - alert: SpectrumWatchDuplicateIdentity
        expr: max by (job, node) (increase(spectrum_watch_events_total{event=~".*duplicate_identities"}[15m])) > 0
        labels: { severity: warning }
        annotations:
          summary: "Two peers of {{ $labels.node }} use one identity. Its log names it."
