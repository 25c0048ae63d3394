"""Run series of benchmarks and experiments, and print their results as Markdown.

    python -m benchmarks.report [SECTION ...]

Every run has a fresh seed, and is appended to OUTPUT_DIRECTORY/SECTION.jsonl as it ends. A table
lists every run in that file, so `--repeats 0` prints earlier results without measuring.
"""

import argparse
import json
import sys
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from benchmarks import tables
from benchmarks.runs import Result, Run, execute_run
from spectrum_watch.simulation.scenarios import SCENARIOS

COMPARED_SCENARIOS = ("mixed", "limit-20")
CORE_COUNTS = (20, 16, 12)
AGGREGATOR_COUNTS = (4, 8, 16, 32, 64)
MEMORY_SAMPLE_COUNT = 15
MAX_SUSTAINED_P99_MS = 200
ALTERNATIVE_DURATION_S = 20
"""The alternatives generate their measurements in advance, so memory limits their duration."""


@dataclass(frozen=True)
class Section:
    series: list[list[Run]]
    format_results: Callable[[list[Result]], str]
    stops_at_overload: bool = False
    """Whether a series ends at its first run that does not sustain the frame rate."""


def create_sections(receiver_count: int, duration_s: float, long_s: float) -> dict[str, Section]:
    def create_bench(
        label: str, options: str = "", module: str = "spectrum_watch", **conditions: float
    ) -> Run:
        arguments = (
            f"{module} bench --json --seed {{seed}} --work-directory {{directory}} "
            f"--receivers {receiver_count} --duration {duration_s} {options}"
        )
        return Run(label, arguments, **conditions)

    def create_size_series(module: str, sizes: list[int]) -> list[list[Run]]:
        options = f"--seed {{seed}} --duration {min(duration_s, ALTERNATIVE_DURATION_S)}"
        return [
            [
                Run(f"{name}, {size}", f"{module} {name} --receivers {size} {options}")
                for size in sizes
            ]
            for name in COMPARED_SCENARIOS
        ]

    def create_table(columns: tables.Columns) -> Callable[[list[Result]], str]:
        return partial(tables.format_runs, columns | tables.STEAL)

    roster = f"--receivers {receiver_count}"
    sizes = [receiver_count // divisor for divisor in (8, 4, 2, 1)]
    scaling = [create_bench(f"{size} receivers", f"--receivers {size}") for size in sizes]
    scenarios = [create_bench(name, f"--scenario {name}") for name in SCENARIOS]
    cores = [create_bench(f"{count} cores", core_count=count) for count in CORE_COUNTS]
    tree = [
        create_bench(f"{count} aggregators", module=f"experiments.fan_in {count}")
        for count in AGGREGATOR_COUNTS
    ]
    long_run = create_bench(
        f"{long_s:g} s", f"--duration {long_s}", memory_period_s=long_s / MEMORY_SAMPLE_COUNT
    )
    churn = f"spectrum_watch chaos --fault pauses-and-churn {roster} --duration {duration_s}"
    offline = " ".join(COMPARED_SCENARIOS)
    offline += f" --receiver-count {receiver_count} --frame-count 960 --seed {{seed}}"
    votes = [
        Run("Votes only", f"experiments.votes_only {offline}"),
        Run("Propose, then verify", f"benchmarks.fusion {offline}"),
    ]
    roofline = Run("Roofline", f"benchmarks.roofline {{directory}} {roster} --seed {{seed}}")
    centralized = [receiver_count * halves // 2 for halves in range(2, 11)]
    all_to_all = [receiver_count * share // 25 for share in range(2, 13)]
    cluster_table = create_table(tables.CLUSTER)
    return {
        "roofline": Section([[roofline]], tables.format_outputs),
        "scenarios": Section([scenarios], cluster_table),
        "tls": Section([[create_bench("mixed, no TLS", "--no-tls")]], cluster_table),
        "cores": Section([cores], cluster_table),
        "scaling": Section([scaling], tables.format_scaling),
        "churn": Section([[Run("Churn", f"{churn} --seed {{seed}}")]], tables.format_outputs),
        "tree": Section([tree], create_table(tables.TREE)),
        "centralized": Section(
            create_size_series("experiments.centralized", centralized),
            create_table(tables.CENTRALIZED),
            stops_at_overload=True,
        ),
        "votes": Section([votes], tables.format_outputs),
        "all-to-all": Section(
            create_size_series("experiments.all_to_all", all_to_all),
            create_table(tables.ALL_TO_ALL),
            stops_at_overload=True,
        ),
        "long": Section([[long_run]], tables.format_long_runs),
    }


def measure_section(section: Section, path: Path, timeout_s: float) -> None:
    for series in section.series:
        for run in series:
            print(f"{path.stem}: {run.label}", file=sys.stderr, flush=True)
            result = execute_run(run, path.parent, timeout_s)
            with path.open("a") as file:
                print(json.dumps(result), file=file)
            if section.stops_at_overload and (
                "latency" not in result or result["latency"]["p99_ms"] > MAX_SUSTAINED_P99_MS
            ):
                break


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    names = list(create_sections(800, 1, 1))
    parser.add_argument("sections", nargs="*", default=names, help=", ".join(names))
    parser.add_argument("--output-directory", type=Path, default=Path("build/report"))
    parser.add_argument("--receivers", type=int, default=800, help="scales every roster")
    parser.add_argument("--duration", type=float, default=60, help="seconds per run")
    parser.add_argument("--long-duration", type=float, default=1800, help="seconds of `long`")
    parser.add_argument("--repeats", type=int, default=1, help="passes over each section")
    parser.add_argument("--plot", type=Path, default=Path("build/report/scaling.png"))
    parser.add_argument(
        "--remote-result",
        type=lambda path: json.loads(Path(path).read_text()),
        action="append",
        default=[],
        help="adds a run on separate machines to `scaling`: a JSON file with receiver_count, "
        "latency and any other fields of `spectrum-watch bench --json`",
    )
    options = parser.parse_args()
    if unknown := [name for name in options.sections if name not in names]:
        parser.error(f"unknown section {unknown[0]!r}; choose from {', '.join(names)}")
    if not all({"receiver_count", "latency"} <= set(item) for item in options.remote_result):
        parser.error("each --remote-result needs the fields receiver_count and latency")
    return options


def main() -> None:
    options = parse_options()
    options.output_directory.mkdir(parents=True, exist_ok=True)
    sections = create_sections(options.receivers, options.duration, options.long_duration)
    for name in options.sections:
        path = options.output_directory / f"{name}.jsonl"
        duration_s = options.long_duration if name == "long" else options.duration
        for _ in range(options.repeats):
            measure_section(sections[name], path, timeout_s=2 * duration_s + 180)
        if not path.exists():
            continue
        results = [json.loads(line) for line in path.read_text().splitlines()]
        labels = [result["label"] for result in results]
        results.sort(key=lambda result: labels.index(result["label"]))
        if name == "scaling":
            for item in options.remote_result:
                label = f"{item['receiver_count']:,} receivers, separate machines"
                results.append({"label": label, "is_remote": True} | item)
            tables.plot_scaling(results, options.plot)
        print(f"## {name}\n\n{sections[name].format_results(results)}\n", flush=True)


if __name__ == "__main__":
    main()
