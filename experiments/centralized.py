"""Centralized SOMP on every core, tuned for latency. See journal/decisions/fusion/alternatives.md.

    python -m experiments.centralized [SCENARIO] [--receivers N] [--candidate-count N]

One process holds every matrix and measurement. Its latency ends at the solved map: there is no
ingest, log or subscriber. Each SOMP step must scan all matrices, which is bound by memory
bandwidth. So the steps are first drafted among a few candidate channels, and one scan then scores
every channel in every drafted state of every open frame. A step is kept only if that scan selects
it, so the result is exactly SOMP's. With `--candidate-count 0` each scan makes one step.
"""

import json
import math
import time
from dataclasses import dataclass, field

import numpy as np
from numba import njit, prange
from numpy.typing import NDArray
from threadpoolctl import ThreadpoolController

from experiments.streams import FRAME_PERIOD_S, create_parser, summarize_maps
from spectrum_watch.recovery.reference import Reference, ReferenceResult
from spectrum_watch.recovery.statistics import (
    DEPENDENT_COLUMN_ENERGY,
    RESIDUAL_ENERGY_FLOOR,
    compute_threshold,
)
from spectrum_watch.simulation.scenarios import RadioArray, Scenario

CHANNELS_PER_TILE = 64
STATES_PER_PASS = 64  # Every tile reads all states of a pass, so they must stay in the caches.
MAX_OPEN_FRAME_COUNT = 24
MAX_LATENCY_MS = 2000  # An overloaded run ends here.

_FAST_MATH = {"reassoc", "contract"}


@dataclass
class _OpenFrame:
    index: int
    measurements: NDArray[np.float32]
    contributor_count: int
    bases: NDArray[np.float64]
    """[receiver, step, M]: an orthonormal basis of the support, then of the draft."""
    candidates: NDArray[np.int64] = field(default_factory=lambda: np.empty(0, np.int64))
    support: list[int] = field(default_factory=list)
    scan_count: int = 0
    result: ReferenceResult | None = None


class SpeculativeSomp(Reference):
    def __init__(self, matrices: NDArray[np.float32], candidate_count: int) -> None:
        super().__init__(matrices)
        assert all(whitening is None for whitening in self._whitenings)
        receiver_count, _, projection_count = self._columns.shape
        tiles = self._columns.reshape(receiver_count, -1, CHANNELS_PER_TILE, projection_count)
        self._tiles = np.ascontiguousarray(tiles.transpose(1, 0, 3, 2))
        self._candidate_count = candidate_count
        shape = (receiver_count, self.shape.max_support_size, projection_count)
        self._free_bases = [np.ones(shape) for _ in range(MAX_OPEN_FRAME_COUNT)]
        state_count = MAX_OPEN_FRAME_COUNT * self.shape.max_support_size
        self._states = np.ones((receiver_count, state_count, projection_count), np.float32)

    def solve_stream(
        self, frames: NDArray[np.float32], period_s: float
    ) -> list[tuple[tuple[int, ...], int, float]]:
        """Return (channels, scan count, latency in ms) in order. Frame i ends at i * period_s."""
        maps, open_frames, started_at = [], [], time.monotonic()
        while len(maps) < len(frames):
            if not open_frames:
                time.sleep(max(started_at + len(maps) * period_s - time.monotonic(), 0))
            for index in range(len(maps) + len(open_frames), len(frames)):
                if not self._free_bases or started_at + index * period_s > time.monotonic():
                    break
                open_frames.append(self._open_frame(index, frames[index]))
            self._advance_frames([frame for frame in open_frames if frame.result is None])
            while open_frames and open_frames[0].result is not None:
                frame = open_frames.pop(0)
                self._free_bases.append(frame.bases)
                latency_ms = 1000 * (time.monotonic() - started_at - frame.index * period_s)
                maps.append((frame.result.channels, frame.scan_count, latency_ms))
            if period_s and maps and maps[-1][2] > MAX_LATENCY_MS:
                frames = frames[: len(maps) + len(open_frames)]
        return maps

    def _open_frame(self, index: int, measurements: NDArray[np.float32]) -> _OpenFrame:
        is_valid = np.isfinite(measurements).all(axis=1) & measurements.any(axis=1)
        measurements = np.where(is_valid[:, None], measurements, 0)
        return _OpenFrame(index, measurements, int(is_valid.sum()), self._free_bases.pop())

    def _advance_frames(self, frames: list[_OpenFrame]) -> None:
        drafts, offsets = [], [0]
        for frame in frames:
            channels = np.full(self.shape.max_support_size, -1)
            channels[: len(frame.support)] = frame.support
            state_count = _draft_steps(
                self._columns,
                frame.measurements,
                frame.bases,
                frame.candidates,
                compute_threshold(self.shape, frame.contributor_count),
                channels,
                len(frame.support),
                self._states,
                offsets[-1],
            )
            drafts.append(channels)
            offsets.append(offsets[-1] + state_count)
        scores = _scan_states(self._tiles, self._states, offsets[-1])
        for frame, draft, rows in zip(frames, drafts, np.split(scores, offsets[1:]), strict=False):
            self._verify_draft(frame, draft, rows)

    def _verify_draft(
        self, frame: _OpenFrame, draft: NDArray[np.int64], scores: NDArray[np.float64]
    ) -> None:
        frame.scan_count += 1
        for index, row in enumerate(scores):
            frame.result = self._take_step(frame.support, row, frame.contributor_count)
            if frame.result is not None:
                return
            if frame.support[-1] != draft[len(frame.support) - 1]:
                count = self._candidate_count
                frame.candidates = np.argpartition(-scores[index:].max(axis=0), count)[:count]
                return


@njit(cache=True, parallel=True, fastmath=_FAST_MATH)
def _draft_steps(
    columns, measurements, bases, candidates, threshold, channels, size, states, offset
):
    """Continue SOMP from `channels[:size]` among `candidates`, and return the number of states.

    Each state's residuals, scaled to norm sqrt(M), go to `states` from row `offset`.
    """
    receiver_count, projection_count = measurements.shape
    residuals = np.empty((receiver_count, projection_count))
    terms = np.empty((receiver_count, len(candidates)), np.float32)
    for count in range(size, len(channels)):
        for receiver in prange(receiver_count):
            residual, basis = residuals[receiver], bases[receiver]
            if count == size:
                for row in range(projection_count):
                    residual[row] = measurements[receiver, row]
                for step in range(count - 1):
                    _project_out(residual, basis[step])
            if count:
                _extend_basis(basis, count - 1, columns[receiver, channels[count - 1]])
                _project_out(residual, basis[count - 1])
            energy = _dot(residual, residual)
            floor = RESIDUAL_ENERGY_FLOOR * _dot(measurements[receiver], measurements[receiver])
            scale = math.sqrt(projection_count / energy) if energy > floor else 0.0
            state = states[receiver, offset + count - size]
            for row in range(projection_count):
                state[row] = residual[row] * scale
            for index in range(len(candidates)):
                terms[receiver, index] = _dot(state, columns[receiver, candidates[index]]) ** 2
        best, score = _find_best(terms)
        if score < threshold:
            break
        channels[count] = candidates[best]
    return count - size + 1


@njit(cache=True, parallel=True, fastmath=_FAST_MATH)
def _scan_states(tiles, states, state_count):
    """Return scores[state, channel]. A thread owns whole tiles, so nothing is reduced."""
    tile_count, _, _, width = tiles.shape
    scores = np.empty((state_count, tile_count, width))
    for start in range(0, state_count, STATES_PER_PASS):
        stop = min(start + STATES_PER_PASS, state_count)
        for tile in prange(tile_count):
            scores[start:stop, tile] = _scan_tile(tiles[tile], states, start, stop)
    return scores.reshape(state_count, tile_count * width)


@njit(fastmath=_FAST_MATH)
def _scan_tile(tile, states, start, stop):
    receiver_count, _, width = tile.shape
    products = np.empty((stop - start, width), np.float32)
    flat_products, totals = products.ravel(), np.zeros(products.size)
    for receiver in range(receiver_count):
        np.dot(states[receiver, start:stop], tile[receiver], products)
        for index in range(len(totals)):
            totals[index] += flat_products[index] * flat_products[index]
    return totals.reshape(products.shape)


@njit(fastmath=_FAST_MATH)
def _find_best(terms):
    scores = np.zeros(terms.shape[1] + 1, np.float32)  # The extra zero serves an empty list.
    for receiver in range(len(terms)):
        for index in range(terms.shape[1]):
            scores[index] += terms[receiver, index]
    return scores.argmax(), scores.max()


@njit(fastmath=_FAST_MATH, _nrt=False)
def _extend_basis(basis, step, column):
    direction = basis[step]
    for row in range(len(column)):
        direction[row] = column[row]
    for earlier in range(step):
        _project_out(direction, basis[earlier])
    energy = _dot(direction, direction)
    scale = 1 / math.sqrt(energy) if energy > DEPENDENT_COLUMN_ENERGY else 0.0
    for row in range(len(direction)):
        direction[row] *= scale


@njit(fastmath=_FAST_MATH, _nrt=False)
def _project_out(vector, unit_vector):
    overlap = _dot(vector, unit_vector)
    for row in range(len(vector)):
        vector[row] -= overlap * unit_vector[row]


@njit(fastmath=_FAST_MATH, _nrt=False)
def _dot(left, right):
    """Accumulates in the precision of `left`."""
    total = left.dtype.type(0)
    for row in range(len(left)):
        total += left[row] * right[row]
    return total


def main() -> None:
    parser = create_parser(__doc__, receiver_count=800)
    parser.add_argument("--candidate-count", type=int, default=32)
    options = parser.parse_args()
    blas = ThreadpoolController().select(user_api="blas")
    blas.limit(limits=1)
    radios = RadioArray(Scenario(options.scenario, options.seed), range(options.receivers))
    frame_count = round(options.duration / FRAME_PERIOD_S)
    frames = np.array([radios.generate_measurements(frame) for frame in range(frame_count)])
    solver = SpeculativeSomp(radios.matrices, options.candidate_count)
    single_ms = [solver.solve_stream(frame[None], 0)[0][2] for frame in frames[:15]]
    backlog = solver.solve_stream(frames[: 8 * MAX_OPEN_FRAME_COUNT], 0)
    maps = solver.solve_stream(frames, FRAME_PERIOD_S)
    result = summarize_maps(radios, solver, maps, options.sample) | {
        "single_frame_ms": round(float(np.median(single_ms)), 1),
        "max_frames_per_second": round(1000 * len(backlog) / backlog[-1][2]),
        "uplink_bytes_per_frame": frames[0, 0].nbytes,
        "blas_kernel": blas.info()[0].get("architecture"),
    }
    print(json.dumps(result))


if __name__ == "__main__":
    main()
