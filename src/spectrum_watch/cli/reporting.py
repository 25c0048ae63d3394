"""How `demo`, `bench` and `verify` finish and print a summary of maps."""

from typing import TYPE_CHECKING

from rich.table import Table

from spectrum_watch.cli.options import console, show_progress

if TYPE_CHECKING:
    from spectrum_watch.simulation.evaluation import Summary, Tally
    from spectrum_watch.simulation.stages import StageMeans


def complete_summary(tally: "Tally", receiver_count: int) -> "Summary":
    """Summarize `tally`, comparing its sample with centralized SOMP."""
    from spectrum_watch.simulation.evaluation import compare_with_reference

    summary = tally.summarize()
    if sample := tally.get_sample():
        with show_progress("Running centralized SOMP", len(sample)) as set_completed:
            summary.agreement = compare_with_reference(
                tally.source, receiver_count, sample, set_completed
            )
    return summary


def print_summary(summary: "Summary", extra_rows: dict[str, str] | None = None) -> None:
    statuses = ", ".join(f"{count:,} {status}" for status, count in summary.statuses.items())
    rows = {"Maps": f"{summary.map_count:,} ({statuses})"}
    if latency := summary.latency:
        rows["Frame end to subscriber"] = (
            f"p50 {latency.p50_ms} ms, p99 {latency.p99_ms} ms, max {latency.max_ms} ms, "
            f"drift {latency.drift_ms:+} ms"
        )
    if agreement := summary.agreement:
        rows["Equal to centralized SOMP"] = (
            f"{agreement.match_rate:.2%} of {agreement.sample_count:,} sampled "
            f"({agreement.match_rate_over_contributors:.2%} over their contributors)"
        )
    rows["With every valid receiver"] = f"{summary.full_participation_rate:.2%}"
    rows["Against ground truth"] = (
        f"{summary.false_channel_count:,} false and {summary.missed_channel_count:,} missed "
        f"of {summary.true_channel_count:,} active channels"
    )
    rows["Iterations per map"] = f"{summary.mean_iterations:.2f}"
    print_rows(rows | (extra_rows or {}))


def print_stages(groups: dict[str, "StageMeans"]) -> None:
    from spectrum_watch.simulation.stages import STAGE_ORDER

    table = Table("Mean ms in each stage", box=None, pad_edge=False)
    for title in ("Median frames", "Slowest 1%"):
        table.add_column(title, justify="right")
    columns = groups["median"], groups["slowest"]
    for name in STAGE_ORDER:
        if any(name in means.stages_ms for means in columns):
            values = [f"{means.stages_ms.get(name, 0):.1f}" for means in columns]
            table.add_row(name.replace("_", " "), *values)
    table.add_row("Total", *[f"{means.latency_ms:.1f}" for means in columns], style="bold")
    table.add_row("Traced frames", *[str(means.frame_count) for means in columns])
    console.print()
    console.print(table)


def print_rows(rows: dict[str, str]) -> None:
    table = Table.grid(padding=(0, 2))
    table.add_column(style="bold", no_wrap=True)
    for row in rows.items():
        table.add_row(*row)
    console.print(table)
