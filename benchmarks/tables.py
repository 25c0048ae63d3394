"""Markdown tables and the scaling plot, from the results that `benchmarks.report` saves."""

from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import partial
from pathlib import Path
from statistics import fmean, median

from matplotlib.figure import Figure

from benchmarks.runs import Result

FRAMES_PER_SECOND = 100
LINKS = (
    ("receiver", "aggregator"),
    ("aggregator", "receiver"),
    ("aggregator", "coordinator"),
    ("coordinator", "aggregator"),
    ("coordinator", "holder"),
    ("holder", "gateway"),
)

Columns = dict[str, Callable[[Result], object]]


def get_link_rate(result: Result, link: tuple[str, str], unit: str) -> float:
    """Return the `bytes` or `messages` per second over all links between two roles.

    Nodes count from their start, so the idle ticks before the first frame inflate a short run.
    """
    return result["traffic_per_frame"][f"{link[0]}_{unit}_to_{link[1]}"] * FRAMES_PER_SECOND


def _format_uplink(result: Result) -> str:
    byte_count = result["traffic_per_frame"]["receiver_bytes_to_aggregator"]
    return f"{byte_count / result['receiver_count']:.0f}"


def _format_steal(result: Result) -> str:
    cores = result["steal_cores_by_second"]
    return f"{fmean(cores):.1f} / {max(cores):.1f}"


STEAL: Columns = {"Steal cores, mean / peak": _format_steal}
LATENCY: Columns = {
    "p50 ms": lambda result: result["latency"]["p50_ms"],
    "p99 ms": lambda result: result["latency"]["p99_ms"],
    "Max ms": lambda result: result["latency"]["max_ms"],
    "Drift ms": lambda result: result["latency"]["drift_ms"],
    "Match": lambda result: f"{result['agreement']['match_rate']:.1%}",
    "Iterations": lambda result: f"{result['mean_iterations']:.2f}",
}
CLUSTER: Columns = LATENCY | {
    "All receivers": lambda result: f"{result['full_participation_rate']:.1%}",
    "Uplink B": _format_uplink,
    "Node cores": lambda result: f"{sum(result['cores'].values()):.1f}",
    "Start s": lambda result: result["start_s"],
}
TREE: Columns = CLUSTER | {
    "Aggregator cores": lambda result: result["cores"]["aggregator"],
    "Coordinator cores": lambda result: result["cores"]["coordinator"],
    "MB/s to coordinator": lambda result: f"{get_link_rate(result, LINKS[2], 'bytes') / 1e6:.1f}",
}
CENTRALIZED: Columns = LATENCY | {
    "BLAS kernel": lambda result: result["blas_kernel"],
    "One frame ms": lambda result: result["single_frame_ms"],
    "Max frames/s": lambda result: result["max_frames_per_second"],
    "Uplink B": lambda result: result["uplink_bytes_per_frame"],
}
ALL_TO_ALL: Columns = LATENCY | {
    "Messages/s": lambda result: f"{result['messages_per_second']:,}",
    "Uplink B": lambda result: f"{result['uplink_bytes_per_frame']:,}",
    "Cores": lambda result: result["cores"],
}


def format_table(header: Iterable[object], rows: Iterable[Iterable[object]]) -> str:
    titles = list(header)
    lines = [titles, ["---"] * len(titles), *rows]
    return "\n".join(f"| {' | '.join(map(str, cells))} |" for cells in lines)


def format_runs(columns: Columns, results: list[Result]) -> str:
    """Return one row per run, failed runs included. A figure that a run lacks is a dash."""

    def format_row(result: Result) -> Iterable[object]:
        exit_code = result.get("exit_code")
        yield result["label"] + (f" (exit code {exit_code})" if exit_code else "")
        for get_value in columns.values():
            try:
                yield get_value(result)
            except (KeyError, TypeError):
                yield "-"

    return format_table(["Run", *columns], map(format_row, results))


def format_outputs(results: list[Result]) -> str:
    """Return the commands' own text."""
    return "\n\n".join(
        f"{result['label']} (exit code {result['exit_code']}, steal {_format_steal(result)} cores)"
        f"\n\n```\n{result['output']}```"
        for result in results
    )


def format_long_runs(results: list[Result]) -> str:
    tables = [format_runs(CLUSTER | STEAL, results)]
    for result in results:
        samples = result["memory_mb_by_second"]
        roles = list(next(iter(samples.values()), ()))
        rows = [[second, *map(sizes.get, roles)] for second, sizes in samples.items()]
        tables.append(format_table(["Second", *[f"{role} MB" for role in roles]], rows))
    return "\n\n".join(tables)


def format_scaling(results: list[Result]) -> str:
    tables = [format_runs(CLUSTER | STEAL, results)]
    for unit, title, scale in (("messages", "Messages/s", 1), ("bytes", "kB/s", 1000)):
        columns: Columns = {
            " → ".join(link): lambda result, link=link, unit=unit, scale=scale: (
                f"{get_link_rate(result, link, unit) / scale:,.0f}"
            )
            for link in LINKS
        }
        tables.append(f"{title}, over all nodes of a role:\n\n{format_runs(columns, results)}")
    return "\n\n".join(tables)


def plot_scaling(results: list[Result], path: Path) -> None:
    """Lines join the medians on one machine. Runs on separate machines are hollow markers."""
    figure = Figure(figsize=(12, 3.8), layout="constrained")
    latency_axes, *traffic_axes = figure.subplots(1, 3, sharex=True)

    def plot_series(axes, label: str, get_value: Callable[[Result], float], color: str) -> None:
        values: dict[int, list[float]] = {}
        for result in results:
            with suppress(KeyError):
                count, value = result["receiver_count"], get_value(result)
                if result.get("is_remote"):
                    axes.plot(count, value, "D", color=color, fillstyle="none")
                else:
                    values.setdefault(count, []).append(value)
        counts = sorted(values)
        axes.plot(counts, [median(values[n]) for n in counts], "o-", color=color, label=label)

    for name, color in (("max", "silver"), ("p99", "black"), ("p50", "teal")):
        plot_series(latency_axes, name, lambda r, n=name: r["latency"][f"{n}_ms"], color)
    if any(result.get("is_remote") for result in results):
        latency_axes.plot([], [], "kD", fillstyle="none", label="separate machines")
    latency_axes.set(title="Frame end to subscriber, ms", ylim=0)
    latency_axes.legend(frameon=False)
    for axes, unit in zip(traffic_axes, ("messages", "bytes"), strict=True):
        for index, link in enumerate(LINKS):
            get_rate = partial(get_link_rate, link=link, unit=unit)
            plot_series(axes, " → ".join(link), get_rate, f"C{index}")
        axes.set(title=f"Total {unit} per second", yscale="log")
    traffic_axes[-1].legend(frameon=False, loc="center left", bbox_to_anchor=(1, 0.5))
    counts = sorted({result["receiver_count"] for result in results if "latency" in result})
    for axes in figure.axes:
        axes.set(xscale="log", xlabel="Receivers")
        axes.set_xticks(counts, [f"{count:,}" for count in counts])
        axes.minorticks_off()
        axes.grid(alpha=0.3)
    figure.savefig(path, dpi=110)
