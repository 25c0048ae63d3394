"""Withholds the channel of a diagnosed spur from the fleet's maps, and measures what that costs.

python -m experiments.diagnosed_spur_filter

The fusion, each receiver's diagnosis and the comparison with its region are the product's. Each
steady tone is strong at one receiver. If the others have it too, it is an emitter, not a spur.
"""

import multiprocessing
from collections import deque
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from threadpoolctl import threadpool_limits

from benchmarks.fusion import Fleet, encode_measurements
from spectrum_watch.coordinator.radio_faults import find_radio_faults
from spectrum_watch.receiver.diagnostics import RadioDiagnostics
from spectrum_watch.recovery.compilation import compile_fusion_kernels
from spectrum_watch.recovery.reference import Reference

FRAME_COUNT, FRAME_PERIOD_MS, PROJECTION_COUNT, TONE_AMPLITUDE = 5000, 20, 64, 300.0
MAX_SUPPORTER_COUNT = 2
WINDOW_FRAME_COUNT, MAX_WITHHELD_COUNT = 1000, 9
"""The most that a match of over 99% allows."""
RULES = "none", "diagnosed", "few supporters", "rarely listed", "rate limit"


class Case(NamedTuple):
    receiver_count: int
    channel_count: int
    tone_count: int
    distant_amplitude: float
    """Of each tone at the other receivers, relative to the noise in one projection."""


CASES = [
    Case(20, 4096, 1, 0), Case(20, 4096, 3, 0), Case(20, 256, 1, 0), Case(32, 4096, 1, 0),
    Case(20, 4096, 1, 0.3), Case(20, 4096, 3, 0.3), Case(32, 4096, 1, 0.5), Case(32, 4096, 3, 0.5),
    Case(32, 4096, 1, 1),
]  # fmt: skip


def list_diagnosed_channels(fleet: Fleet, frames: NDArray[np.float32]) -> list[set[int]]:
    """Return the channels that `status` would name as spurs at each frame."""
    radios = [RadioDiagnostics(index, FRAME_PERIOD_MS) for index in range(len(fleet.pursuits))]
    diagnosed = []
    for index, frame in enumerate(frames):
        for receiver, values in encode_measurements(frame).items():
            matrix, now = fleet.pursuits[receiver].matrix, index * FRAME_PERIOD_MS / 1000
            radios[receiver].inspect_batch(matrix, {index: values}, {index}, now)
        conditions = {receiver: radio.condition for receiver, radio in enumerate(radios)}
        faults = find_radio_faults([], conditions).items()
        spurs = [str(conditions[receiver]) for receiver, fault in faults if fault.kind == "spur"]
        diagnosed.append({int(spur.partition(":")[2]) for spur in spurs})
    return diagnosed


def apply_rule(rule: str, maps: list[dict[int, int]], diagnosed: list[set[int]]) -> list[set[int]]:
    """Return the channels that `rule` keeps. `maps` hold each channel's supporter count."""
    results, withheld_flags = [], deque[bool](maxlen=WINDOW_FRAME_COUNT)
    for index, (supporters, spurs) in enumerate(zip(maps, diagnosed, strict=True)):
        withheld = spurs & supporters.keys()
        if rule == "none" or (rule == "rate limit" and sum(withheld_flags) >= MAX_WITHHELD_COUNT):
            withheld = set()
        elif rule == "few supporters":
            withheld = {item for item in withheld if supporters[item] <= MAX_SUPPORTER_COUNT}
        elif rule == "rarely listed":
            earlier = maps[max(index - WINDOW_FRAME_COUNT, 0) : index]
            counts = {item: sum(item in other for other in earlier) for item in withheld}
            withheld = {item for item in withheld if counts[item] < MAX_WITHHELD_COUNT}
        withheld_flags.append(bool(withheld))
        results.append(supporters.keys() - withheld)
    return results


def measure_case(case: Case) -> str:
    generator = np.random.default_rng(CASES.index(case))
    shape = case.receiver_count, PROJECTION_COUNT, case.channel_count
    matrices = generator.standard_normal(shape, np.float32)
    matrices /= np.linalg.norm(matrices, axis=1, keepdims=True)
    gains = np.where(np.eye(shape[0], case.tone_count), TONE_AMPLITUDE, case.distant_amplitude)
    tones = np.einsum("lmk,lk->lm", matrices[:, :, : case.tone_count], gains)
    frames = (tones + generator.standard_normal((FRAME_COUNT, *shape[:2]))).astype(np.float32)
    fleet = Fleet(matrices)
    solved = [solution.occupancy for solution in fleet.solve_stream(frames)]
    maps = [dict(zip(item.channels, item.supporter_counts, strict=True)) for item in solved]
    diagnosed = list_diagnosed_channels(fleet, frames)
    expected = [set(result.channels) for result in Reference(matrices, 1).run(frames)]
    cells = [*map(str, case), str(next(index for index, item in enumerate(diagnosed) if item))]
    for rule in RULES:
        kept = apply_rule(rule, maps, diagnosed)
        match_rate = np.mean([left == right for left, right in zip(kept, expected, strict=True)])
        cells.append(f"{sum(map(bool, kept))}, {match_rate:.2%}")
    return " | ".join(cells)


if __name__ == "__main__":
    threadpool_limits(1)
    compile_fusion_kernels()
    print(f"Per rule: the maps of {FRAME_COUNT} that list a channel, and the match with SOMP")
    print(*Case._fields, "first diagnosis", *RULES, sep=" | ")
    with multiprocessing.get_context("fork").Pool(3) as pool:
        for row in pool.imap(measure_case, CASES):
            print(row, flush=True)
