"""Classifies a radio's output from a sample of its measurements. No I/O.

The result is only reported. It excludes no measurement from a map.
"""

import math
from collections import deque
from collections.abc import Container, Mapping
from itertools import compress

import numpy as np
from numpy.typing import NDArray

from spectrum_watch.protocol.radio_conditions import RadioCondition
from spectrum_watch.receiver.tone_evidence import compute_tone_evidence
from spectrum_watch.recovery.matrix import PreparedMatrix
from spectrum_watch.recovery.pursuit import is_valid_measurement
from spectrum_watch.recovery.statistics import Shape

SAMPLE_FRAME_COUNT = 128
MIN_SAMPLE_FRAME_COUNT = 64
"""With fewer frames, a fading channel has a tone's kurtosis too often."""
SAMPLE_DURATION_MS = 8000
SAMPLE_STRIDE_MS = 80
CONFIRMATION_STRIDE_MS = 20
EVENT_REPORT_S = 5.0
BLOCK_CHANNEL_COUNT = 256
"""The terms of one block of channels fit the CPU's cache."""

MIN_OFFSET_POWER_RATIO = 2.0
"""Squared mean over variance in one direction. Without an offset, its mean is 1 / frame count."""

BATCH_COUNT = 8
"""A sample's consecutive parts, whose means show how long its frames stay correlated."""
MAX_CORRELATION_LENGTH = 3.0
"""In sampled frames. Independent ones exceed it with a probability of 0.2%."""

MAX_TONE_CORRELATION = 0.6
"""Between consecutive sampled amplitudes, unless they are one sinusoid."""
MIN_SINUSOID_SHARE, MIN_SINUSOID_CYCLE_COUNT = 0.85, 2.5
"""Of a sample's energy, and in its duration. Slow fading can resemble fewer cycles."""
MAX_TONE_KURTOSIS = 1.8
"""A sinusoid's amplitude has kurtosis 1.5, a fading or noise-like one 3, and a burst's more."""
KURTOSIS_MARGIN = 0.2
"""Subtracted in proportion to the frames that a sample lacks, since its estimate varies more."""

MAX_NOISE_DEVIATIONS = 6.0
MIN_SIGNAL_DEVIATIONS = 12.0
MIN_SQUARED_NORM = 0.01
MAX_FILLED_PROJECTION_COUNT = 16
"""Ordinary traffic can fill this many dimensions, so that no channel stands out."""
MAX_ANISOTROPY_DEVIATIONS = 3.0

WINDOW_DURATION_MS = 22_000
WINDOW_STRIDE_MS = 2000
MIN_WINDOW_FRAME_COUNT = 8
CONCLUSIVE_EVIDENCE = 18.0
"""Minus the natural logarithm of a conclusive test's false alarm probability. That is under one
report a day among 800 receivers that each hear 20 channels."""


def classify_measurements(
    matrix: PreparedMatrix, measurements: NDArray[np.float32], *, is_conclusive: bool = False
) -> str | None:
    """Return the condition of distinct, valid [frames, M] measurements, or None if unclear.

    They are ordered by time. If `is_conclusive`, a fault needs no second sample, however few frames
    this one has.
    """
    values = measurements.astype(np.float64)
    frame_count, projection_count = values.shape
    dc_direction = np.ones(projection_count)
    if matrix.whitening is not None:
        values, dc_direction = values @ matrix.whitening, dc_direction @ matrix.whitening
    values /= np.sqrt(np.mean(values**2))
    identity = np.eye(projection_count)
    evidence = CONCLUSIVE_EVIDENCE / (1 if is_conclusive else 2) + math.log(len(matrix.columns))
    if condition := _classify_mean(matrix.columns, dc_direction, values, identity, evidence):
        if condition != RadioCondition.PROJECTION_OFFSETS:
            return condition
        # The sample means of strong channels may be what the best direction leaves unexplained.
        _, projection = _select_channels(matrix.columns, values)
        refined = _classify_mean(matrix.columns, dc_direction, values, projection, evidence)
        return refined or condition
    directions = (values / np.linalg.norm(values, axis=1, keepdims=True)).astype(np.float32)
    # A steady channel raises its mean term, and a hopping one each frame's largest term.
    scores = _compute_energies(matrix.columns, directions.T @ directions)
    steady_deviations = (scores.max() * projection_count / frame_count - 1) / math.sqrt(
        2 / frame_count
    )
    if steady_deviations < MIN_SIGNAL_DEVIATIONS:
        frame_peaks = np.max(
            [
                np.square(block @ directions.T).max(axis=0)
                for block in _split_columns(matrix.columns)
            ],
            0,
        )
        deviations = max(steady_deviations, _standardize_peaks(matrix.shape, frame_peaks))
        if deviations >= MIN_SIGNAL_DEVIATIONS:
            return RadioCondition.SIGNAL
        has_enough_frames = not is_conclusive or frame_count >= MIN_SAMPLE_FRAME_COUNT
        is_noise = deviations < MAX_NOISE_DEVIATIONS and has_enough_frames
        if is_noise and projection_count <= MAX_FILLED_PROJECTION_COUNT:
            # Noise is white either before or after the whitening, depending on where it enters.
            anisotropy = min(_standardize_anisotropy(measurements), _standardize_anisotropy(values))
            is_noise = anisotropy < MAX_ANISOTROPY_DEVIATIONS
        return RadioCondition.NOISE_ONLY if is_noise else None
    # Strong channels mask a weaker fault, so test each channel's own amplitude and the residual.
    channels, projection = _select_channels(matrix.columns, values)
    if condition := _classify_mean(matrix.columns, dc_direction, values, projection, evidence):
        return condition
    columns = matrix.columns[channels].astype(np.float64)
    amplitudes = np.linalg.solve(columns @ columns.T, columns @ values.T)
    if is_conclusive:
        is_tone = [compute_tone_evidence(row) > CONCLUSIVE_EVIDENCE for row in amplitudes]
    else:
        limit = MAX_TONE_KURTOSIS - KURTOSIS_MARGIN * max(1 - frame_count / SAMPLE_FRAME_COUNT, 0)
        is_tone = np.mean(amplitudes**4, axis=1) < limit * np.mean(amplitudes**2, axis=1) ** 2
    # A slowly fading channel has few independent amplitudes, which can have any kurtosis.
    tones = [
        channel
        for channel, row in compress(zip(channels, amplitudes, strict=True), is_tone)
        if row[1:] @ row[:-1] < MAX_TONE_CORRELATION * (row @ row) or _is_sinusoid(row)
    ]
    return f"{RadioCondition.SPUR}:{min(tones)}" if tones else RadioCondition.SIGNAL


def _is_sinusoid(amplitudes: NDArray[np.float64], oversampling: int = 8) -> bool:
    powers = np.abs(np.fft.rfft(amplitudes, oversampling * len(amplitudes))) ** 2
    peak = powers[int(MIN_SINUSOID_CYCLE_COUNT * oversampling) :].max()
    return bool(2 * peak >= MIN_SINUSOID_SHARE * len(amplitudes) * (amplitudes @ amplitudes))


def _split_columns(columns: NDArray[np.float32]) -> list[NDArray[np.float32]]:
    starts = range(0, len(columns), BLOCK_CHANNEL_COUNT)
    return [columns[start : start + BLOCK_CHANNEL_COUNT] for start in starts]


def _compute_energies(
    columns: NDArray[np.float32], moments: NDArray[np.float32]
) -> NDArray[np.float32]:
    """Return each column's quadratic form with `moments`."""
    blocks = _split_columns(columns)
    return np.concatenate([np.einsum("ij,ij->i", block @ moments, block) for block in blocks])


def _select_channels(
    columns: NDArray[np.float32], values: NDArray[np.float64]
) -> tuple[list[int], NDArray[np.float64]]:
    """Return the channels that explain the variance, and the projection that removes them."""
    frame_count, projection_count = values.shape
    covariance, projection = np.cov(values, rowvar=False), np.eye(projection_count)
    energies = _compute_energies(columns, covariance.astype(np.float32))
    squared_norms = np.ones(len(columns), np.float32)
    min_score = 1 + MIN_SIGNAL_DEVIATIONS * math.sqrt(2 / frame_count)
    channels: list[int] = []
    while len(channels) < projection_count // 2:
        channel = int((energies / np.maximum(squared_norms, MIN_SQUARED_NORM)).argmax())
        direction = _normalize_vector(projection @ columns[channel])
        product = projection @ (covariance @ direction)
        mean_variance = np.vdot(projection, covariance) / (projection_count - len(channels))
        if (variance := direction @ product) <= min_score * max(mean_variance, 0):
            break
        cosines = columns @ direction.astype(np.float32)
        energies -= cosines * (columns @ (2 * product - variance * direction).astype(np.float32))
        squared_norms -= cosines**2
        projection -= np.outer(direction, direction)
        channels.append(channel)
    return channels, projection


def _normalize_vector(vector: NDArray[np.float64]) -> NDArray[np.float64]:
    """Return the direction of a projected unit vector, or zero if hardly any of it is left."""
    squared_norm = float(vector @ vector)
    return vector / math.sqrt(squared_norm) if squared_norm > MIN_SQUARED_NORM else 0 * vector


def _standardize_peaks(shape: Shape, peaks: NDArray[np.float32]) -> float:
    """Return how many standard errors the mean of `peaks` is above that of noise.

    A squared cosine with noise is Beta(1/2, k) for k = (M - 1) / 2, with a tail of about
    (1 - t)^k / sqrt(pi k t). The largest of N follows Gumbel's law.
    """
    exponent, mean = (shape.projection_count - 1) / 2, 0.5
    for _ in range(4):
        tail = math.exp(-np.euler_gamma) / shape.channel_count
        mean = 1 - (tail * math.sqrt(math.pi * exponent * mean)) ** (1 / exponent)
    standard_error = math.pi / math.sqrt(6 * len(peaks)) * (1 - mean) / exponent
    return float(peaks.mean() - mean) / standard_error


def _standardize_anisotropy(measurements: NDArray[np.floating]) -> float:
    """Return by how many standard errors the frames' mutual squared cosines exceed white noise's.

    This is Bingham's test of uniform directions.
    """
    values = measurements.astype(np.float64)
    directions = values / np.linalg.norm(values, axis=1, keepdims=True)
    frame_count, projection_count = values.shape
    squared_cosines = (directions @ directions.T)[np.triu_indices(frame_count, 1)] ** 2
    variance = 3 / (projection_count * (projection_count + 2)) - 1 / projection_count**2
    excess = float(squared_cosines.mean()) - 1 / projection_count
    return float(excess / math.sqrt(variance / len(squared_cosines)))


def _estimate_correlation_length(values: NDArray[np.float64]) -> float:
    """Return how many consecutive rows of `values` count as one independent row."""
    values = values - values.mean(axis=0)
    size = max(len(values) // BATCH_COUNT, 1)
    batches = values[: len(values) // size * size].reshape(-1, size, *values.shape[1:])
    power = float(np.mean(batches**2))
    return size * float(np.mean(batches.mean(axis=1) ** 2)) / power if power else 1.0


def _classify_mean(
    columns: NDArray[np.float32],
    dc_direction: NDArray[np.float64],
    values: NDArray[np.float64],
    projection: NDArray[np.float64],
    min_evidence: float,
) -> str | None:
    """Return the condition that explains a significant mean of `values` after `projection`."""
    mean = projection @ values.mean(axis=0)
    channel = np.abs(columns @ mean.astype(np.float32)).argmax()
    dc_direction = dc_direction / np.linalg.norm(dc_direction)
    directions = {
        RadioCondition.DC_OFFSET: _normalize_vector(projection @ dc_direction),
        f"{RadioCondition.SPUR}:{channel}": _normalize_vector(projection @ columns[channel]),
    }
    condition = max(directions, key=lambda key: abs(directions[key] @ mean))
    amplitudes = values @ directions[condition]
    power, variance = amplitudes.mean() ** 2, amplitudes.var()
    if power <= MIN_OFFSET_POWER_RATIO * variance:
        return None
    # Slow fading leaves few independent frames. The tested direction can hide that by chance, and
    # `projection` can remove the variation of the same channels whose mean it leaves.
    length = max(1, *map(_estimate_correlation_length, (amplitudes, values @ projection, values)))
    if length > max(len(values) / BATCH_COUNT / 2, MAX_CORRELATION_LENGTH):
        return None  # The estimate cannot exceed a batch, so it is only a lower bound.
    independent_count = len(values) / length
    # By Student's law, P(power / variance > r) < (1 + r)^((1 - independent_count) / 2).
    if power <= math.expm1(2 * min_evidence / (independent_count - 1)) * variance:
        return None
    is_explained = amplitudes.mean() ** 2 > mean @ mean / 2
    return condition if is_explained else RadioCondition.PROJECTION_OFFSETS


class _RecentFrames:
    """Looks for a conclusive fault in the latest frames, if two samples would take too long."""

    def __init__(self, frame_period_ms: int) -> None:
        self.fault: str | None = None
        self._fault_age = 0
        """In frames. The evidence fluctuates, so `fault` stays for one window without proof."""
        self.has_signal = False
        self._measurements: deque[bytes] = deque(maxlen=SAMPLE_FRAME_COUNT)
        self._min_size = max(WINDOW_DURATION_MS // frame_period_ms, MIN_WINDOW_FRAME_COUNT)
        self._stride, self._new_count = max(WINDOW_STRIDE_MS // frame_period_ms, 1), 0

    def add_measurements(self, matrix: PreparedMatrix, measurements: list[bytes]) -> None:
        self._measurements.extend(measurements)
        self._new_count += len(measurements)
        if self._new_count < self._stride:
            return
        self._fault_age += self._new_count
        fault, self.has_signal, self._new_count = None, False, 0
        distinct = list(dict.fromkeys(reversed(self._measurements)))
        size = min(self._min_size, SAMPLE_FRAME_COUNT)
        while size <= len(distinct) and fault is None:
            window = np.frombuffer(b"".join(distinct[:size]), "<f4").reshape(size, -1)
            condition = classify_measurements(matrix, window, is_conclusive=True)
            self.has_signal |= condition == RadioCondition.SIGNAL
            fault = None if condition == RadioCondition.SIGNAL else condition
            size += size // 2
        if fault or self._fault_age >= self._min_size:
            self.fault, self._fault_age = fault, 0


class RadioDiagnostics:
    """Reports a fault if two samples in a row show it, or if recent long frames prove it."""

    def __init__(self, receiver_id: int, frame_period_ms: int) -> None:
        self._frame_period_ms = frame_period_ms
        size = max(SAMPLE_DURATION_MS // frame_period_ms, MIN_SAMPLE_FRAME_COUNT)
        self._regular_size = size = min(size, SAMPLE_FRAME_COUNT)
        self._sample: dict[bytes, None] = {}
        # Different first sizes keep the receivers of one machine from classifying at the same time.
        self._sample_size = size // 2 + receiver_id * 37 % size
        self._skip_count = 0
        self._is_correlated = False
        """Whether the latest sample's frames were, so that a denser one could confirm nothing."""
        is_slow = MIN_SAMPLE_FRAME_COUNT * frame_period_ms > SAMPLE_DURATION_MS
        self._recent = _RecentFrames(frame_period_ms) if is_slow else None
        self._confirmed: str | None = None
        self._latest: str | None = None
        self._event: RadioCondition | None = None
        self._event_time = 0.0
        self.is_invalid = False
        """Whether the latest batch with any measurement had no valid one."""

    @property
    def condition(self) -> str | None:
        recent = self._recent
        signal = RadioCondition.SIGNAL if recent and recent.has_signal else None
        return self._event or (recent and recent.fault) or self._confirmed or signal

    def record_event(self, condition: RadioCondition, now: float) -> None:
        self._event, self._event_time = condition, now

    def inspect_batch(
        self, matrix: PreparedMatrix, batch: Mapping[int, bytes], valid: Container[int], now: float
    ) -> None:
        if now > self._event_time + EVENT_REPORT_S:
            self._event = None
        measurements = [values for frame, values in batch.items() if frame in valid]
        if batch:
            self.is_invalid = not measurements
        if len(measurements) < len(batch):
            values = next(values for frame, values in batch.items() if frame not in valid)
            is_repeated = is_valid_measurement(values)
            event = RadioCondition.REPEATED_BUFFER if is_repeated else RadioCondition.INVALID_VALUES
            self.record_event(event, now)
        if self._recent:
            self._recent.add_measurements(matrix, measurements)
        is_regular = self._latest == self._confirmed or self._is_correlated
        stride_ms = SAMPLE_STRIDE_MS if is_regular else CONFIRMATION_STRIDE_MS
        stride = max(stride_ms // self._frame_period_ms, 1)
        self._sample |= dict.fromkeys(measurements[self._skip_count :: stride][: self._sample_size])
        self._skip_count = (self._skip_count - len(measurements)) % stride
        if len(self._sample) < self._sample_size:
            return
        sample = np.frombuffer(b"".join(self._sample), "<f4").reshape(len(self._sample), -1)
        condition = classify_measurements(matrix, sample)
        length = _estimate_correlation_length(sample.astype(np.float64))
        self._is_correlated = length >= MAX_CORRELATION_LENGTH
        if condition in (self._latest, RadioCondition.SIGNAL, None):
            self._confirmed = condition
        self._latest, self._sample, self._sample_size = condition, {}, self._regular_size
