"""Named scenarios, and the measurements that a group of simulated radios takes in them.

A radio's matrix depends only on (seed, receiver id) and its measurement only on (seed, receiver
id, frame), however the radios are divided among processes.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from spectrum_watch.cluster.capacity import require_memory
from spectrum_watch.errors import InputError
from spectrum_watch.recovery.kernel_cache import compile_cached
from spectrum_watch.recovery.statistics import Shape
from spectrum_watch.simulation.geography import Terrain
from spectrum_watch.simulation.iq_synthesis import SdrArray
from spectrum_watch.simulation.matrices import STRUCTURED_KINDS, MatrixKind, generate_columns
from spectrum_watch.simulation.traffic import (
    EmitterGroup,
    Emitters,
    RandomTraffic,
    Traffic,
    mix_bits,
)

SPUR_RECEIVER_COUNT = 4
COHERENCE_FRAME_COUNT = 50


@dataclass(frozen=True)
class Conditions:
    description: str
    groups: tuple[EmitterGroup, ...]
    path_loss_exponent: float | None = None
    """None means that every receiver has the same mean power."""
    channel_noise: bool = False
    faulty_receivers: bool = False
    converter_bits: int | None = None
    structured_matrices: bool = False
    fading_correlation: float = 0.0
    """Between an amplitude's values within a block of `COHERENCE_FRAME_COUNT` frames."""
    iq_samples: bool = False
    """The radios channelize synthetic samples, and `snr_db` is over the noise in one channel."""


# With 800 receivers and 20 active channels, the detection limit is near -2.4 dB.
_SPREAD_20_DB = (1.7, 21.7)
_MIXED = (
    EmitterGroup(10, _SPREAD_20_DB, (3_000, 30_000), zipf=True),
    EmitterGroup(18, _SPREAD_20_DB, (2, 40), duty_cycle=0.55, zipf=True),
    EmitterGroup(3, _SPREAD_20_DB),
)
# With path loss, 800 receivers detect one channel from about -16 dB, and ten adjacent from -9 dB.
_WIDE_AREA = EmitterGroup(5, (5, 15), (3_000, 30_000))
_CO_SITED = (
    EmitterGroup(2, (-12, 6), (20, 200), width=10, mast_spread=0.9),
    EmitterGroup(6, (-20, -4), (5, 100), duty_cycle=0.8, mast_spread=0.9),
    _WIDE_AREA,
)
_SPREAD_30_DB = (0, 30)
_PERMANENT = (2**60, 2**60)
_DENSE = (
    EmitterGroup(150, _SPREAD_30_DB, (3_000, 30_000)),
    EmitterGroup(18, _SPREAD_30_DB, (2, 40), duty_cycle=0.55, zipf=True),
    EmitterGroup(3, _SPREAD_30_DB),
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
        "Path loss and shadowing, all hopping", (EmitterGroup(20, (-10, 10)),), 3.5
    ),
    "channel-noise": Conditions("Mixed, with noise in every channel", _MIXED, channel_noise=True),
    "faulty": Conditions("Mixed, with 5% faulty receivers", _MIXED, faulty_receivers=True),
    "empty": Conditions("No emitter", ()),
    "surge": Conditions(
        "20 hopping channels, and 45 for one second in two",
        (EmitterGroup(20, (10, 22)), EmitterGroup(25, (10, 22), period_frames=200)),
    ),
    "mast-surge": Conditions(
        "20 channels, and 45 to 60 from regional masts for one second in two",
        (
            EmitterGroup(15, (-12, 6), (20, 200), mast_spread=0.9),
            _WIDE_AREA,
            EmitterGroup(25, (-12, 6), (200, 200), mast_spread=0.9, period_frames=200),
            EmitterGroup(3, (-12, 6), (200, 200), 0.4, width=5, mast_spread=0.9, period_frames=200),
        ),
        3.5,
    ),
    "crowded": Conditions("150 hopping channels of equal power", (EmitterGroup(150, (15, 15)),)),
    "jammed": Conditions(
        "Mixed, under a 400-channel jammer",
        (EmitterGroup(1, (20, 20), (500, 500), width=400), *_MIXED),
    ),
    "over-full": Conditions(
        "120 carriers, 29 dB spread", (EmitterGroup(120, (11, 40), (3_000, 30_000)),)
    ),
    "weak-hopping": Conditions("30 hopping channels at 6 to 8 dB", (EmitterGroup(30, (6, 8)),)),
    "co-sited": Conditions("Masts with 10-channel carriers and narrow emitters", _CO_SITED, 3.5),
    "overlapping": Conditions(
        "Carriers from nearby masts, heard by the same receivers",
        (
            EmitterGroup(3, (-10, 8), (20, 200), width=8, mast_spread=0.25),
            EmitterGroup(4, (-18, -2), (5, 100), duty_cycle=0.8, mast_spread=0.25),
            _WIDE_AREA,
        ),
        3.5,
    ),
    "leakage": Conditions(
        "Emitters that leak at -25 dB into both adjacent channels",
        (EmitterGroup(10, (-5, 25), (20, 200), leakage_db=-25, mast_spread=0.9),),
        3.5,
    ),
    "near-far": Conditions(
        "20 emitters, 60 dB spread", (EmitterGroup(20, (-20, 40), (20, 200)),), 3.5
    ),
    "quantized": Conditions("Co-sited, with 8-bit measurements", _CO_SITED, 3.5, converter_bits=8),
    "structured": Conditions(
        "Co-sited, with structured matrices", _CO_SITED, 3.5, structured_matrices=True
    ),
    "bursts": Conditions(
        "1 s bursts from random positions",
        (EmitterGroup(24, (-10, 10), (100, 100), duty_cycle=0.7),),
        3.5,
    ),
    "iq": Conditions(
        "Carriers, bursts and hoppers in the 8-bit I/Q samples of SDRs; 20 dB spread",
        tuple(replace(group, snr_db=(10, 30)) for group in _MIXED),
        iq_samples=True,
    ),
    "dense": Conditions("150 carriers, bursts and hoppers; 30 dB spread", _DENSE, 3.5),
    "dense-faulty": Conditions(
        "Dense, with 5% faulty receivers and correlated fading",
        _DENSE,
        3.5,
        faulty_receivers=True,
        fading_correlation=0.9,
    ),
    "dense-blocks": Conditions(
        "About 600 channels in blocks of 16 to 41; 30 dB spread",
        tuple(
            EmitterGroup(count, _SPREAD_30_DB, (3_000, 30_000), width=width)
            for count, width in ((20, 16), (8, 20), (4, 41))
        ),
        3.5,
    ),
    "dense-pirate": Conditions(
        "150 permanent carriers, and 2 s transmissions on new channels at their median power",
        (
            EmitterGroup(150, _SPREAD_30_DB, _PERMANENT),
            EmitterGroup(1, (15, 15), (200, 200), duty_cycle=0.5),
        ),
        3.5,
    ),
    "dense-surge": Conditions(
        "20 channels, and 150 more carriers for five seconds in ten",
        (
            EmitterGroup(10, _SPREAD_30_DB, (3_000, 30_000)),
            *_DENSE[1:],
            EmitterGroup(150, _SPREAD_30_DB, (3_000, 30_000), period_frames=1_000),
        ),
        3.5,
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
            raise InputError(
                f"unknown matrix_kind {self.matrix_kind!r}; choose from {', '.join(MatrixKind)}"
            )
        Shape(self.projection_count, self.channel_count)
        if self.seed < 0:
            raise InputError(f"seed must not be negative, got {self.seed}")
        if not 1e-30 <= self.scale <= 1e30:
            raise InputError(f"scale must be between 1e-30 and 1e30, got {self.scale}")

    @property
    def has_iq_samples(self) -> bool:
        return SCENARIOS[self.name].iq_samples

    def create_traffic(self) -> Traffic:
        return RandomTraffic(SCENARIOS[self.name].groups, self.seed, self.channel_count)

    def generate_columns(self, receiver_id: int) -> NDArray[np.float32]:
        """Return one radio's transposed matrix, shape [N, M], with columns of norm about 1."""
        generator = np.random.default_rng([self.seed, 1, receiver_id])
        kind = MatrixKind(self.matrix_kind)
        if SCENARIOS[self.name].structured_matrices:
            kind = STRUCTURED_KINDS[receiver_id % len(STRUCTURED_KINDS)]
        return generate_columns(kind, generator, self.projection_count, self.channel_count)


class RadioArray:
    """The front ends of some simulated radios. `traffic` replaces the scenario's emitters."""

    def __init__(
        self, scenario: Scenario, receiver_ids: Sequence[int], traffic: Traffic | None = None
    ) -> None:
        self.traffic = traffic or scenario.create_traffic()
        self._scenario = scenario
        self._conditions = SCENARIOS[scenario.name]
        self._receiver_ids = np.array(receiver_ids, np.int64)
        exponent = self._conditions.path_loss_exponent
        self._terrain = None if exponent is None else Terrain(scenario.seed, receiver_ids, exponent)
        # Channel first, so that a frame reads one contiguous block for each active channel.
        shape = (scenario.channel_count, len(receiver_ids), scenario.projection_count)
        require_memory(4 * math.prod(shape), f"{len(receiver_ids)} matrices")
        self._columns = np.empty(shape, np.float32)
        for row, receiver_id in enumerate(receiver_ids):
            self._columns[:, row] = scenario.generate_columns(receiver_id)
        self._cached_emitters = np.full((scenario.channel_count, 3), np.nan)
        """Each channel's latest `snr_db` and position, which `_amplitudes` is valid for."""
        self._amplitudes = np.empty(shape[:2])
        self._slow_fading: tuple[int, NDArray[np.float64]] | None = None
        self._sdrs = None
        if self._conditions.iq_samples:
            self._sdrs = SdrArray(scenario.seed, receiver_ids, self._columns)
        self._noise_factors = None
        if self._conditions.channel_noise:
            # White noise w in every channel reaches the radio as A w, with covariance A Aᵀ.
            covariances = self.matrices @ self.matrices.mT
            covariances *= scenario.projection_count / scenario.channel_count
            self._noise_factors = np.linalg.cholesky(covariances)

    @property
    def matrices(self) -> NDArray[np.float32]:
        """Shape [radios, M, N]."""
        return self._columns.transpose(1, 2, 0)

    def generate_measurements(self, frame: int) -> NDArray[np.float32]:
        """Return shape [radios, M]. Each amplitude fades independently per radio."""
        emitters = self.traffic.get_emitters(frame)
        if self._sdrs is not None:
            return self._sdrs.generate_measurements(frame, emitters) * self._scenario.scale
        count = len(emitters.channels)
        normals = _draw_normals(
            self._scenario.seed % 2**63,
            frame,
            self._receiver_ids,
            count + self._scenario.projection_count,
        )
        fading, noise = normals[:, :count], normals[:, count:]
        if correlation := self._conditions.fading_correlation:
            slow_fading = self._get_slow_fading(frame)[:, emitters.channels]
            fading = math.sqrt(correlation) * slow_fading + math.sqrt(1 - correlation) * fading
        if self._noise_factors is not None:
            noise = (self._noise_factors @ noise[..., None])[..., 0]
        measurements = noise.copy()
        amplitudes = fading * self._compute_amplitudes(emitters)
        _add_signals(measurements, self._columns, emitters.channels, amplitudes)
        if self._conditions.faulty_receivers:
            self._apply_faults(measurements, noise)
        if (bit_count := self._conditions.converter_bits) is not None:
            # Automatic gain control puts each measurement's peak at full scale.
            steps = np.abs(measurements).max(axis=1, keepdims=True) / (2 ** (bit_count - 1) - 1)
            measurements = np.round(measurements / steps) * steps
        return np.asarray(measurements * self._scenario.scale, np.float32)

    def _compute_amplitudes(self, emitters: Emitters) -> NDArray[np.float64]:
        """Return the amplitudes before fading, which broadcast to [radios, emitters]."""
        if self._terrain is None:
            return 10 ** (emitters.snr_db / 20)
        changed = _update_emitters(self._cached_emitters, *emitters)
        if len(changed):
            gains_db = self._terrain.compute_gains_db(emitters.positions[changed])
            snr_db = emitters.snr_db[changed] + gains_db
            self._amplitudes[emitters.channels[changed]] = 10 ** (snr_db.T / 20)
        return self._amplitudes[emitters.channels].T

    def _get_slow_fading(self, frame: int) -> NDArray[np.float64]:
        """Return standard normals that are constant in `frame`'s block, shape [radios, N]."""
        block, scenario = frame // COHERENCE_FRAME_COUNT, self._scenario
        if self._slow_fading is None or self._slow_fading[0] != block:
            key = 2**62 + block  # No frame has this number.
            normals = _draw_normals(
                scenario.seed % 2**63, key, self._receiver_ids, scenario.channel_count
            )
            self._slow_fading = block, normals
        return self._slow_fading[1]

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
        measurements[has_spur] += 1e3 * self._columns[self._scenario.channel_count // 3, has_spur]


@compile_cached()
def _update_emitters(
    table: NDArray[np.float64],
    channels: NDArray[np.int64],
    snr_db: NDArray[np.float64],
    positions: NDArray[np.float64],
) -> NDArray[np.int64]:
    """Store each channel's row in `table`, and return the indices of the rows that changed."""
    changed, count = np.empty(len(channels), np.int64), 0
    for index, channel in enumerate(channels):
        row = snr_db[index], positions[index, 0], positions[index, 1]
        if (table[channel, 0], table[channel, 1], table[channel, 2]) != row:
            table[channel] = row
            changed[count] = index
            count += 1
    return changed[:count]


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
    for index, channel in enumerate(channels):
        for row in range(len(measurements)):
            amplitude = amplitudes[row, index]
            for projection in range(measurements.shape[1]):
                measurements[row, projection] += amplitude * columns[channel, row, projection]
