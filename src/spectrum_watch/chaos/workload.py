"""The radios' data in a fault run: one scenario, which a schedule can replace for some frames."""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from spectrum_watch.chaos.history import allocate_shared
from spectrum_watch.errors import InputError
from spectrum_watch.simulation.scenarios import SCENARIOS, Scenario
from spectrum_watch.simulation.sources import ScenarioSource, Signals


class Workload:
    """A `Source`. Only one with `includes_co_sited` can switch to that scenario."""

    def __init__(self, scenario: Scenario, includes_co_sited: bool) -> None:
        self.scenario = scenario
        self._sources = [ScenarioSource(scenario)]
        if includes_co_sited:
            if SCENARIOS[scenario.name].structured_matrices:
                raise InputError(f"the fault co-sited needs other matrices than {scenario.name}")
            self._sources.append(ScenarioSource(replace(scenario, name="co-sited")))
        self._co_sited_bounds = allocate_shared((2,), np.int64)

    def set_co_sited_frames(self, frames: range) -> None:
        """Radios that were forked earlier see the change too.

        They compute `BATCH_FRAME_COUNT` frames in advance, so `frames` must begin after those.
        """
        self._co_sited_bounds[:] = frames.start, frames.stop

    def get_index(self, frame: int, first_frame: int) -> int:
        return frame

    def open_signals(self, receiver_ids: Sequence[int]) -> Signals:
        signals = [source.open_signals(receiver_ids) for source in self._sources]
        signals[-1].get_measurements(0)  # The first call loads compiled code.
        return Signals(
            signals[0].matrices,
            lambda frame: signals[self._get_source_index(frame)].get_measurements(frame),
        )

    def get_active_channels(self, index: int) -> tuple[int, ...]:
        return self._sources[self._get_source_index(index)].get_active_channels(index)

    def _get_source_index(self, frame: int) -> int:
        start, stop = self._co_sited_bounds
        return -1 if start <= frame < stop else 0
