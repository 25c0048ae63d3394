"""The event counts of the receivers and aggregators, which reach a gateway on several paths."""

from collections.abc import Iterable

from spectrum_watch.protocol.control import CoordinatorStatus, ProcessCounters


class FleetCounters:
    """Prometheus takes any decrease for a restart, so a delayed copy must never cause one."""

    def __init__(self) -> None:
        self.processes: dict[str, ProcessCounters] = {}
        """By node name. A node that is no longer reported keeps its last counts."""

    def merge_statuses(self, statuses: Iterable[CoordinatorStatus], names: Iterable[str]) -> None:
        """Keep each process's highest counts, and replace it once no coordinator reports it."""
        ordered = [item.fleet_counters for item in sorted(statuses, key=lambda s: not s.active)]
        for name in names:
            copies = [reports[name] for reports in ordered if name in reports]
            process = self.processes.get(name)
            if all(item == process for item in copies):
                continue
            if process is None or all(item.instance != process.instance for item in copies):
                process = self.processes[name] = ProcessCounters(copies[0].instance, {})
            for copy in copies:
                if copy.instance != process.instance:
                    continue
                for event, count in copy.counts.items():
                    process.counts[event] = max(count, process.counts.get(event, 0))
