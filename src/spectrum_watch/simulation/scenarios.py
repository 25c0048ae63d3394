"""Named scenarios, and the measurements that a group of simulated radios takes in them.

A radio's matrix depends only on (seed, receiver id) and its measurement only on (seed, receiver
id, frame), however the radios are divided among processes.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from enum import StrEnum

import numpy as np
from numpy.typing import NDArray

from spectrum_watch.cluster.capacity import require_memory
from spectrum_watch.errors import InputError
from spectrum_watch.recovery.kernel_cache import compile_cached
from spectrum_watch.recovery.statistics import Shape
from spectrum_watch.simulation.traffic import EmitterGroup, RandomTraffic, Traffic, mix_bits

PATH_LOSS_EXPONENT = 3.5
SHADOWING_DB = 8.0
SPUR_RECEIVER_COUNT = 4


class MatrixKind(StrEnum):
    GAUSSIAN = "gaussian"
    BERNOULLI = "bernoulli"


@dataclass(frozen=True)
class Conditions:
    description: str
    groups: tuple[EmitterGroup, ...]
    path_loss: bool = False
    channel_noise: bool = False
    faulty_receivers: bool = False


# With 800 receivers and 20 active channels, the detection limit is near -2.4 dB.
_SPREAD_20_DB = (1.7, 21.7)
_MIXED = (
    EmitterGroup(10, _SPREAD_20_DB, (3_000, 30_000), zipf=True),
    EmitterGroup(18, _SPREAD_20_DB, (2, 40), duty_cycle=0.55, zipf=True),
    EmitterGroup(3, _SPREAD_20_DB),
)
SCENARIOS = {
    "mixed": Conditions("Zipf-busy carriers, bursts and hoppers; 20 dB spread", _MIXED),
    "equal": Conditions("20 channels of equal power, all hopping", (EmitterGroup(20, (15, 15)),)),
    "hopping": Conditions(
        "20 channels, 20 dB spread, all hopping", (EmitterGroup(20, _SPREAD_20_DB),)
    ),
    "limit-20": Conditions(
        "20 dB spread across the detection limit, all hopping", (EmitterGroup(20, (-4, 16)),)
    ),
    "limit-30": Conditions(
        "30 dB spread across the detection limit, all hopping", (EmitterGroup(20, (-6.6, 23.4)),)
    ),
    "path-loss": Conditions(
        "Path loss and shadowing, all hopping", (EmitterGroup(20, (-10, 10)),), path_loss=True
    ),
    "channel-noise": Conditions("Mixed, with noise in every channel", _MIXED, channel_noise=True),
    "faulty": Conditions("Mixed, with 5% faulty receivers", _MIXED, faulty_receivers=True),
    "empty": Conditions("No emitter", ()),
    "surge": Conditions(
        "20 hopping channels, and 45 for one second in two",
        (EmitterGroup(20, (10, 22)), EmitterGroup(25, (10, 22), period_frames=200)),
    ),
    "crowded": Conditions("150 hopping channels of equal power", (EmitterGroup(150, (15, 15)),)),
    "jammed": Conditions(
        "Mixed, under a 400-channel jammer",
        (EmitterGroup(400, (20, 20), (500, 500), contiguous=True), *_MIXED),
    ),
}


@dataclass(frozen=True)
class Scenario:
    """Everything that determines a simulation's ground truth and measurements."""

    name: str = "mixed"
    seed: int = 0
    projection_count: int = 64
    channel_count: int = 4096
    matrix_kind: str = MatrixKind.GAUSSIAN
    scale: float = 1.0

    def __post_init__(self) -> None:
        if self.name not in SCENARIOS:
            raise InputError(f"unknown scenario {self.name!r}; choose from {', '.join(SCENARIOS)}")
        if self.matrix_kind not in set(MatrixKind):
            raise InputError(f"matrix_kind is {self.matrix_kind!r}, not gaussian or bernoulli")
        Shape(self.projection_count, self.channel_count)
        if self.seed < 0:
            raise InputError(f"seed must not be negative, got {self.seed}")
        if not 1e-30 <= self.scale <= 1e30:
            raise InputError(f"scale must be between 1e-30 and 1e30, got {self.scale}")

    def create_traffic(self) -> Traffic:
        return RandomTraffic(SCENARIOS[self.name].groups, self.seed, self.channel_count)

    def generate_columns(self, receiver_id: int) -> NDArray[np.float32]:
        """Return one radio's transposed matrix, shape [N, M], with columns of norm about 1."""
        generator = np.random.default_rng([self.seed, 1, receiver_id])
        shape = (self.channel_count, self.projection_count)
        entries = generator.standard_normal(shape, np.float32)
        if self.matrix_kind == MatrixKind.BERNOULLI:
            entries = np.copysign(np.float32(1), entries)
        entries *= np.float32(self.projection_count**-0.5)
        return entries


def compute_positions(receiver_ids: Sequence[int]) -> NDArray[np.float64]:
    """Spread receivers evenly over the unit square with the R2 low-discrepancy sequence."""
    return (0.5 + np.outer(receiver_ids, (0.7548776662466927, 0.5698402909980532))) % 1


class RadioArray:
    """The front ends of some simulated radios. `traffic` replaces the scenario's emitters."""

    def __init__(
        self, scenario: Scenario, receiver_ids: Sequence[int], traffic: Traffic | None = None
    ) -> None:
        self.traffic = traffic or scenario.create_traffic()
        self._scenario = scenario
        self._conditions = SCENARIOS[scenario.name]
        self._receiver_ids = np.array(receiver_ids, np.int64)
        self._positions = compute_positions(receiver_ids)
        shape = (len(receiver_ids), scenario.channel_count, scenario.projection_count)
        require_memory(4 * math.prod(shape), f"{len(receiver_ids)} matrices")
        self._columns = np.empty(shape, np.float32)
        for columns, receiver_id in zip(self._columns, receiver_ids, strict=True):
            columns[:] = scenario.generate_columns(receiver_id)
        self._noise_factors = None
        if self._conditions.channel_noise:
            # White noise w in every channel reaches the radio as A w, with covariance A Aᵀ.
            covariances = self.matrices @ self._columns
            covariances *= scenario.projection_count / scenario.channel_count
            self._noise_factors = np.linalg.cholesky(covariances)

    @property
    def matrices(self) -> NDArray[np.float32]:
        """Shape [radios, M, N]."""
        return self._columns.transpose(0, 2, 1)

    def generate_measurements(self, frame: int) -> NDArray[np.float32]:
        """Return shape [radios, M]. Each amplitude fades independently per radio and frame."""
        emitters = self.traffic.get_emitters(frame)
        count = len(emitters.channels)
        fading, shadowing, noise = np.split(
            _draw_normals(
                self._scenario.seed % 2**63,
                frame,
                self._receiver_ids,
                2 * count + self._scenario.projection_count,
            ),
            (count, 2 * count),
            axis=1,
        )
        snr_db = emitters.snr_db
        if self._conditions.path_loss:
            distances = np.linalg.norm(self._positions[:, None] - emitters.positions, axis=-1)
            loss_db = 10 * PATH_LOSS_EXPONENT * np.log10(np.maximum(distances, 0.01) / 0.5)
            snr_db = snr_db - loss_db + SHADOWING_DB * shadowing
        if self._noise_factors is not None:
            noise = (self._noise_factors @ noise[..., None])[..., 0]
        measurements = noise.copy()
        _add_signals(measurements, self._columns, emitters.channels, fading * 10 ** (snr_db / 20))
        if self._conditions.faulty_receivers:
            self._apply_faults(measurements, noise)
        return np.asarray(measurements * self._scenario.scale, np.float32)

    def _apply_faults(self, measurements: NDArray[np.float64], noise: NDArray[np.float64]) -> None:
        fault = self._receiver_ids % 100
        measurements[fault == 7, 3] = np.nan
        measurements[fault == 23] = 0
        measurements[fault == 41] = 1  # A stuck converter.
        measurements[fault == 59] *= 1e5  # A wrong gain.
        measurements[fault == 83] = noise[fault == 83]  # A disconnected antenna.
        has_spur = (self._receiver_ids % 200 == 11) & (
            self._receiver_ids < 200 * SPUR_RECEIVER_COUNT
        )
        measurements[has_spur] += 1e3 * self._columns[has_spur, self._scenario.channel_count // 3]


@compile_cached()
def _draw_normals(
    seed: int, frame: int, receiver_ids: NDArray[np.int64], count: int
) -> NDArray[np.float64]:
    """Return `count` standard normals per receiver from a SplitMix64 stream of its own."""
    normals = np.empty((len(receiver_ids), count + 1))
    for row, receiver_id in enumerate(receiver_ids):
        state = mix_bits(
            mix_bits(mix_bits(np.uint64(seed)) + np.uint64(frame)) + np.uint64(receiver_id)
        )
        for index in range(0, count, 2):
            bits = mix_bits(state + np.uint64(index))
            radius = np.sqrt(-2 * np.log(((bits >> np.uint64(32)) + 0.5) / 2**32))
            angle = (bits & np.uint64(2**32 - 1)) * (2 * np.pi / 2**32)
            normals[row, index] = radius * np.cos(angle)
            normals[row, index + 1] = radius * np.sin(angle)
    return normals[:, :count]


@compile_cached()
def _add_signals(
    measurements: NDArray[np.float64],
    columns: NDArray[np.float32],
    channels: NDArray[np.int64],
    amplitudes: NDArray[np.float64],
) -> None:
    for row, measurement in enumerate(measurements):
        for index, channel in enumerate(channels):
            column, amplitude = columns[row, channel], amplitudes[row, index]
            for projection in range(len(column)):
                measurement[projection] += amplitude * column[projection]
