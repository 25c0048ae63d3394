"""Run `benchmarks.separate_machines` with one scheduling variant in each run, in turns.
See journal/decisions/performance/slow-machines.md.

python -m experiments.fleet_variants VARIANT/VARIANT... run ARCHIVE HOST DIRECTORY OUTPUT_DIRECTORY

The variants are those of `scheduling_variants`.
"""

import itertools
import sys

from benchmarks import separate_machines
from experiments import scheduling_variants


def follow_runs(variant_count: int) -> None:
    read_totals, indexes = separate_machines.read_totals, itertools.count()

    def start_run(names):
        scheduling_variants.shared[0] = next(indexes) % variant_count
        return read_totals(names)

    separate_machines.read_totals = start_run


if __name__ == "__main__":
    variants = sys.argv.pop(1).split("/")
    scheduling_variants.follow_variants(variants)
    follow_runs(len(variants))
    separate_machines.main()
