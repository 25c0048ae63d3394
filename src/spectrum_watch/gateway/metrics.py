"""Prometheus metrics, encoded in a worker from a snapshot of the gateway's state."""

from collections.abc import Iterator, Mapping
from itertools import accumulate
from typing import Any

import msgspec
from prometheus_client import generate_latest
from prometheus_client.core import (
    CounterMetricFamily,
    GaugeMetricFamily,
    HistogramMetricFamily,
    Metric,
)
from prometheus_client.registry import Collector

from spectrum_watch.api import (
    STAGE_NAMES,
    STATUS_NAMES,
    ClusterStatus,
    Fleet,
    LatencyReport,
    ReceiverReport,
    RegionCoverage,
)
from spectrum_watch.gateway.event_metrics import encode_event_counts
from spectrum_watch.gateway.worker import LogReader
from spectrum_watch.protocol.records import Status
from spectrum_watch.protocol.traces import BUCKET_BOUNDS_S, Histograms

PREFIX = "spectrum_watch_"

_GaugeRows = list[tuple[str, str, float | None]]


class MetricsSnapshot(msgspec.Struct):
    unix_time: float
    status: ClusterStatus
    fleet: Fleet
    histograms: Histograms
    aggregators: list[int]
    solvers: list[int]
    frame_counts: dict[Status, int]
    recovered_count: int
    expiry_times: dict[str, float]
    """Unix times, by the certificate's name."""
    latency_budget_s: float
    event_counts: dict[str, Mapping[str, int]]
    """By node name."""


class ClusterCollector(Collector):
    def __init__(self, snapshot: MetricsSnapshot) -> None:
        self._snapshot = snapshot

    def collect(self) -> Iterator[Metric]:
        snapshot = self._snapshot
        status = snapshot.status
        yield from _create_gauges(_list_own_gauges(status, snapshot.unix_time))
        if status.serving:  # Outdated values would raise or suppress alerts about the cluster.
            yield from _collect_cluster_state(snapshot)
        yield _create_stage_histograms(snapshot.histograms)
        serving = {item.id: item.state == "serving" for item in status.holders}
        yield _create_gauge("holder_serving", "1 if the holder serves.", "holder", serving)
        for field in ("used_bytes", "free_bytes", "last_saved_frame"):
            values = {item.id: getattr(item, field) for item in status.holders}
            yield _create_gauge(f"holder_{field}", "As the holder reports it.", "holder", values)
        reachable = {item.id: item.state != "unreachable" for item in status.coordinators}
        description = "1 if it is active or a standby."
        yield _create_gauge("coordinator_reachable", description, "coordinator", reachable)
        yield from _collect_frames(snapshot)
        description = "Of this gateway, and of the authority, which no other node's precedes."
        yield _create_gauge(
            "certificate_expiry_timestamp_seconds",
            description,
            "certificate",
            snapshot.expiry_times,
        )
        budget_s = snapshot.latency_budget_s
        yield GaugeMetricFamily(PREFIX + "latency_budget_seconds", "As configured.", budget_s)


def encode_metrics(_reader: LogReader, encoded_snapshot: bytes) -> bytes:
    snapshot = msgspec.msgpack.decode(encoded_snapshot, type=MetricsSnapshot)
    return generate_latest(ClusterCollector(snapshot)) + encode_event_counts(snapshot.event_counts)


def _collect_cluster_state(snapshot: MetricsSnapshot) -> Iterator[Metric]:
    status, fleet = snapshot.status, snapshot.fleet
    yield from _create_gauges(_list_cluster_gauges(status))
    statuses = {name: name == status.last_map_status for name in STATUS_NAMES.values()}
    yield _create_gauge("map_status", "1 for the latest map's status.", "status", statuses)
    if latency := status.latency:
        yield _create_latency_summary(latency)
    yield from _collect_radios(fleet.receivers)
    coverage = {item.region: item.coverage for item in fleet.regions}
    yield _create_gauge("region_coverage_ratio", "Contributors / roster.", "region", coverage)
    yield from _collect_delays("region", {item.region: item for item in fleet.regions})
    yield from _collect_delays("receiver", {item.id: item for item in fleet.receivers})
    slow = {number: number in status.slow_aggregators for number in snapshot.aggregators}
    yield _create_gauge("aggregator_slow", "1 if its receivers have moved.", "aggregator", slow)
    yield from _collect_solvers(snapshot.solvers, status)


def _collect_frames(snapshot: MetricsSnapshot) -> Iterator[Metric]:
    description = "Saved frames that this gateway has followed, by their live status."
    frames = CounterMetricFamily(PREFIX + "frames", description, labels=["status"])
    for status, count in snapshot.frame_counts.items():
        frames.add_metric([STATUS_NAMES[status]], count)
    yield frames
    description = "Recovered maps in the records that this gateway has followed."
    yield CounterMetricFamily(PREFIX + "recovered_maps", description, snapshot.recovered_count)


def _collect_solvers(solvers: list[int], status: ClusterStatus) -> Iterator[Metric]:
    numbers = {*solvers, *status.usable_solvers, *status.slow_solvers}
    for name, description, members in (
        ("solver_usable", "1 if the active coordinator assigns it frames.", status.usable_solvers),
        ("solver_slow", "1 if it is connected, but avoided.", status.slow_solvers),
    ):
        values = {number: number in members for number in sorted(numbers)}
        yield _create_gauge(name, description, "solver", values)


def _collect_radios(receivers: list[ReceiverReport]) -> Iterator[Metric]:
    description = "1 for each faulty radio."
    faults = GaugeMetricFamily(PREFIX + "radio_fault", description, labels=["receiver", "fault"])
    for item in receivers:
        if item.radio_fault:
            faults.add_metric([str(item.id), item.radio_fault], 1)
    yield faults
    offsets = {item.id: item.clock_offset_ms and item.clock_offset_ms / 1000 for item in receivers}
    description = "A frame's end minus the arrival of its measurement."
    yield _create_gauge("radio_clock_offset_seconds", description, "receiver", offsets)


def _collect_delays(
    label: str, items: Mapping[Any, ReceiverReport | RegionCoverage]
) -> Iterator[Metric]:
    shares = {key: item.late_share for key, item in items.items()}
    yield _create_gauge(f"{label}_late_ratio", "Share of recent maps missed.", label, shares)
    times = {key: item.round_trip_ms and item.round_trip_ms / 1000 for key, item in items.items()}
    yield _create_gauge(f"{label}_round_trip_seconds", "From the aggregator.", label, times)


def _create_gauges(rows: _GaugeRows) -> Iterator[Metric]:
    for name, description, value in rows:
        if value is not None:
            yield GaugeMetricFamily(PREFIX + name, description, value)


def _list_own_gauges(status: ClusterStatus, unix_time: float) -> _GaugeRows:
    saved, indexed = status.last_saved_frame, status.last_indexed_frame or status.first_frame - 1
    age_s = None if saved is None else unix_time - status.band.get_start_time(saved + 1)
    standby_count = sum(item.state == "standby" for item in status.coordinators)
    return [
        ("serving", "1 if this gateway reaches a serving holder.", status.serving),
        ("coordinator_active", "1 if one is active.", status.active_coordinator is not None),
        ("last_saved_frame", "The latest saved frame.", saved),
        ("last_map_age_seconds", "Time since the latest saved frame ended.", age_s),
        ("index_lag_frames", "Saved frames not yet indexed.", saved and saved - indexed),
        ("standby_coordinators", "Reachable coordinators that are not active.", standby_count),
        ("roster_size", "Receivers on the roster.", status.roster_size),
        ("subscribers", "Open event streams on this gateway.", status.subscriber_count),
    ]


def _list_cluster_gauges(status: ClusterStatus) -> _GaugeRows:
    return [
        ("awaiting_recovery_frames", "They may still get a map.", status.awaiting_recovery_count),
        ("connected_receivers", "Receivers that are connected.", status.connected_receiver_count),
        ("usable_solvers", "Solvers that can take frames.", len(status.usable_solvers)),
        ("connected_aggregators", "Aggregators that answer.", status.connected_aggregator_count),
        ("contributors", "Contributors to the latest map.", status.contributor_count),
        ("quorum_margin", "Contributors above 60% of the roster.", status.quorum_margin),
        (
            "band_saturated",
            "1 if the latest map is saturated, and the covariance method has not resolved it.",
            status.last_map_status == "saturated" and status.last_map_method != "covariance",
        ),
    ]


def _create_latency_summary(latency: LatencyReport) -> Metric:
    """Prometheus reserves the label `quantile` for summaries."""
    name = PREFIX + "map_latency_seconds"
    family = Metric(name, "Frame end to this gateway, over the latest records.", "summary")
    quantiles = {"0.5": latency.p50_ms, "0.99": latency.p99_ms, "1": latency.max_ms}
    for quantile, latency_ms in quantiles.items():
        family.add_sample(name, {"quantile": quantile}, latency_ms / 1000)
    return family


def _create_stage_histograms(histograms: Histograms) -> Metric:
    description = "A frame's total time in each stage that it went through."
    family = HistogramMetricFamily(PREFIX + "frame_stage_seconds", description, labels=["stage"])
    bounds = [*map(str, BUCKET_BOUNDS_S), "+Inf"]
    for stage, name in STAGE_NAMES.items():
        buckets = list(zip(bounds, accumulate(histograms.list_counts(stage)), strict=True))
        family.add_metric([name], buckets, histograms.sums_s.get(stage, 0.0))
    return family


def _create_gauge(name: str, description: str, label: str, values: Mapping[Any, Any]) -> Metric:
    family = GaugeMetricFamily(PREFIX + name, description, labels=[label])
    for key, value in values.items():
        if value is not None:
            family.add_metric([str(key)], value)
    return family
