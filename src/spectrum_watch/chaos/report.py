"""Judges a finished run, and formats the verdict as a few lines of plain text."""

import math
from collections import Counter
from collections.abc import Sequence
from itertools import groupby

import numpy as np

from spectrum_watch.chaos import history as flags
from spectrum_watch.chaos.accuracy import (
    MAX_TERM_ERROR,
    MIN_MATCH_RATE,
    MIN_ROSTER_MATCH_RATE,
    AccuracyChecker,
)
from spectrum_watch.chaos.checker import Promise, Violation, check_history
from spectrum_watch.chaos.connectivity import count_false_reasons
from spectrum_watch.chaos.history import History, SavedMap
from spectrum_watch.chaos.requirements import Figure, Phase, Window
from spectrum_watch.chaos.runner import Run
from spectrum_watch.simulation.sources import Source

SAMPLE_PERIOD_S = 120
EXAMPLES_PER_PROMISE = 3
_HEADER = f"{'':<34}{'p50':>6}{'p99':>6}{'max':>7}{'insuff.':>8}{'full':>8}"
_COLUMN_FIGURES = ("p99 ms", "max ms", "insufficient", "full share")


class Report:
    """Without `checks_timing`, figures that depend on the machine's speed are only shown."""

    def __init__(self, run: Run, source: Source, sample_count: int, checks_timing: bool) -> None:
        self.lines = [_HEADER]
        self.failures = list(run.failures)
        self._run = run
        self._checks_timing = checks_timing
        history = run.history
        signals = source.open_signals(range(max(history.roster.members) + 1))
        self._sample_count = sample_count
        self._checker = AccuracyChecker(signals, source.get_active_channels)
        for schedule, group in groupby(run.phases, lambda phase: phase.schedule):
            phases = list(group)
            window = Window(history, (), phases[0].started_at, phases[-1].ended_at)
            self._add_accuracy(schedule, window)
            for phase in phases:
                self._add_phase(phase)
        self._add_violations()
        self.lines.append(_describe_history(history))
        if unrecorded := history.roster.enabled.difference(history.radios.receiver_ids):
            self.lines.append(
                f"{len(unrecorded)} radios were not recorded here; their recorders must pass too"
            )
        self.lines += [f"FAIL {failure}" for failure in self.failures]
        self.lines.append(f"FAILED: {len(self.failures)} checks" if self.failures else "PASSED")

    def _sample_maps(self, window: Window, frames: Sequence[int]) -> list[SavedMap]:
        duration_s = len(window.frames) * window.history.frame_period_s
        count = min(self._sample_count * math.ceil(duration_s / SAMPLE_PERIOD_S), len(frames))
        sample = [frames[index * len(frames) // count] for index in range(count)]
        iterate_maps = window.history.iterate_final_maps
        return [item for frame in sample for item in iterate_maps(range(frame, frame + 1))]

    def _add_accuracy(self, schedule: str, window: Window) -> None:
        history, checker = window.history, self._checker
        final_maps = history.iterate_final_maps(window.frames)
        frames = [item.frame for item in final_maps if item.channels is not None]
        maps = self._sample_maps(window, frames)
        term_error = checker.find_largest_term_error(history, window.frames)
        figures = [
            Figure("sampled", len(maps), minimum=1),
            Figure("match rate", checker.compute_match_rate(maps), minimum=MIN_MATCH_RATE),
            Figure("term error", term_error, maximum=MAX_TERM_ERROR),
        ]
        if history.outages is not None:
            counts = count_false_reasons(history, history.outages, window.frames)
            figures += [
                Figure(f"falsely {reason}", count, maximum=0, is_timing=True)
                for reason, count in counts.items()
            ]
        self.lines.append(f"{schedule}: {self._judge(schedule, figures)}")

    def _add_phase(self, phase: Phase) -> None:
        window = Window(self._run.history, phase.subscribers, phase.started_at, phase.ended_at)
        figures = [requirement(window) for requirement in phase.requirements] + phase.figures
        if phase.is_healthy:
            maps = self._sample_maps(window, window.frames)
            rate = self._checker.compute_roster_match_rate(maps, window.history.roster.enabled)
            figures.append(Figure("roster match rate", rate, MIN_ROSTER_MATCH_RATE, is_timing=True))
        p50, p99, maximum = map(window.get_latency_ms, (50, 99, 100))
        self.lines.append(
            f"  {phase.name:<32}{p50:6.0f}{p99:6.0f}{maximum:7.0f}{window.count_insufficient():8}"
            f"{window.get_full_share():8.1%}  "
            + self._judge(f"{phase.schedule}, {phase.name}", figures)
        )
        if phase.slowest_stages and any(item.is_timing and not item.is_met for item in figures):
            self.lines.append(f"    slowest, in ms: {phase.slowest_stages}")

    def _judge(self, subject: str, figures: list[Figure]) -> str:
        """Record the figures that miss their limits, and list those that have no column."""
        for figure in figures:
            if not figure.is_met and (self._checks_timing or not figure.is_timing):
                is_low = figure.value < figure.minimum
                limit = f"at least {figure.minimum}" if is_low else f"at most {figure.maximum}"
                self.failures.append(f"{subject}: {_format_figure(figure)}, expected {limit}")
        return ", ".join(_format_figure(f) for f in figures if f.name not in _COLUMN_FIGURES)

    def _add_violations(self) -> None:
        counts: Counter[Promise] = Counter()
        examples: dict[Promise, list[str]] = {}
        for violation in check_history(self._run.history):
            counts[violation.promise] += 1
            if counts[violation.promise] <= EXAMPLES_PER_PROMISE:
                examples.setdefault(violation.promise, []).append(self._describe(violation))
        for promise, count in counts.items():
            self.failures.append(f"{count} x not ({promise}): {'; '.join(examples[promise])}")

    def _describe(self, violation: Violation) -> str:
        end_time = (violation.frame + 1) * self._run.history.frame_period_s
        location = "before the first fault"
        for phase in self._run.phases:
            if phase.started_at <= end_time:
                location = f"{phase.schedule}, {phase.name}, {end_time - phase.started_at:.2f} s"
        return f"frame {violation.frame} ({location}): {violation.detail}"


def _format_figure(figure: Figure) -> str:
    return f"{figure.name} {figure.value:.4g}"


def _describe_history(history: History) -> str:
    rows = history.radios.flags[history.radios.get_rows(history.frames)]
    sent, acknowledged, refused = (
        np.count_nonzero(rows & flag) for flag in (flags.SENT, flags.ACKNOWLEDGED, flags.REFUSED)
    )
    return (
        f"{len(history.frames):,} frames of {len(history.roster.members)} receivers, read by "
        f"{len(history.deliveries)} clients; {sent:,} measurements sent, "
        f"{acknowledged:,} acknowledged, {refused:,} refused; "
        f"{len(history.recovered_maps):,} maps recovered"
    )
