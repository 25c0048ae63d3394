"""Records the pacing and the delays that a machine's nodes compute, by wrapping two functions."""

import multiprocessing

import numpy as np

from spectrum_watch.aggregator.pacing import Pacing
from spectrum_watch.coordinator.machine import Coordinator
from spectrum_watch.protocol.solving import View

NAMES = "pacing level", "queueing ms", "narrow %", "R ms", "suspects", "vacated aggregators"


class SchedulingProbes:
    """Create it before the nodes are forked. Those of one machine share its totals."""

    def __init__(self) -> None:
        self._totals = np.frombuffer(multiprocessing.RawArray("d", 2 * len(NAMES))).reshape(2, -1)
        """The sums, and the counts of their samples."""
        add_sample, create_view = Pacing.add_queueing_sample, Coordinator._create_view

        def record_pacing(pacing: Pacing, queueing_s: float, now: float) -> None:
            add_sample(pacing, queueing_s, now)
            values = pacing.level, 1000 * queueing_s, 100 * pacing.is_congested
            self._totals[:, :3] += values, (1, 1, 1)

        def record_view(coordinator: Coordinator, now: float) -> View | None:
            if view := create_view(coordinator, now):
                routing = coordinator._routing
                counts = routing.suspects.bit_count(), len(routing.list_slow_aggregators())
                self._totals[:, 3:] += (1000 * view.round_trip_s, *counts), (1, 1, 1)
            return view

        Pacing.add_queueing_sample, Coordinator._create_view = record_pacing, record_view

    def take_means(self) -> dict[str, float]:
        """Return those since the last call that have a sample."""
        columns = zip(NAMES, *self._totals.tolist(), strict=True)
        self._totals[:] = 0
        return {name: total / count for name, total, count in columns if count}
