"""Where simulated radios get their data: a scenario or a dataset, behind one interface."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import Literal, NamedTuple, Protocol

import msgspec
import numpy as np
from numpy.typing import NDArray

from spectrum_watch.configuration import Cluster
from spectrum_watch.durability import write_file
from spectrum_watch.errors import InputError
from spectrum_watch.simulation.dataset import Dataset
from spectrum_watch.simulation.scenarios import RadioArray, Scenario
from spectrum_watch.simulation.traffic import Traffic


class Signals(NamedTuple):
    """The data of some radios."""

    matrices: NDArray[np.float32]
    get_measurements: Callable[[int], NDArray[np.float32]]
    """From an index to the measurements, shape [radios, M]."""


class Source(Protocol):
    def get_index(self, frame: int, first_frame: int) -> int:
        """Return the index of the data to send in `frame`, in a run from `first_frame`."""

    def open_signals(self, receiver_ids: Sequence[int]) -> Signals: ...

    def get_active_channels(self, index: int) -> tuple[int, ...] | None:
        """Return the ground truth, if it is known."""


@dataclass(frozen=True)
class ScenarioSource:
    """Indexed by frame, so radios that start at different times or on other machines agree."""

    scenario: Scenario

    def get_index(self, frame: int, first_frame: int) -> int:
        return frame

    @cached_property
    def _traffic(self) -> Traffic:
        return self.scenario.create_traffic()

    def open_signals(self, receiver_ids: Sequence[int]) -> Signals:
        radios = RadioArray(self.scenario, receiver_ids)
        return Signals(radios.matrices, radios.generate_measurements)

    def get_active_channels(self, index: int) -> tuple[int, ...]:
        return tuple(self._traffic.get_emitters(index).channels.tolist())


@dataclass(frozen=True)
class DatasetSource:
    """Loops over the dataset's frames."""

    dataset: Dataset

    def get_index(self, frame: int, first_frame: int) -> int:
        return (frame - first_frame) % len(self.dataset.measurements)

    def open_signals(self, receiver_ids: Sequence[int]) -> Signals:
        rows, dataset = list(receiver_ids), self.dataset
        return Signals(dataset.matrices[rows], lambda index: dataset.measurements[index, rows])

    def get_active_channels(self, index: int) -> tuple[int, ...] | None:
        occupancy = self.dataset.occupancy
        if occupancy is None:
            return None
        return tuple(np.flatnonzero(occupancy[index]).tolist())


class _Run(msgspec.Struct):
    format_version: Literal[1]
    scenario: Scenario
    from_frame: int
    to_frame: int


def save_run(cluster: Cluster, scenario: Scenario, frames: range) -> None:
    """Note what was simulated, for `verify`. No node reads it."""
    run = _Run(1, scenario, frames.start, frames.stop)
    write_file(cluster.directory / "simulation.json", msgspec.json.encode(run))


def load_run(cluster: Cluster) -> tuple[ScenarioSource, range]:
    path = cluster.directory / "simulation.json"
    try:
        run = msgspec.json.decode(path.read_bytes(), type=_Run)
    except (OSError, msgspec.DecodeError) as error:
        raise InputError(f"cannot read {path}, which `simulate` writes: {error}") from None
    return ScenarioSource(run.scenario), range(run.from_frame, run.to_frame)
