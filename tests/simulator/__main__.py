"""Run many seeds, or replay one: `python -m tests.simulator --help`."""

import argparse
import logging
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from threadpoolctl import threadpool_limits

from tests.simulator.mutants import MUTANTS, apply_mutant
from tests.simulator.simulation import run_seed
from tests.simulator.transcript import Transcript


def try_seed(options, seed):
    """Return (failure or None, saved record count, CPU seconds)."""
    started_at = time.process_time()
    try:
        with apply_mutant(options.mutant):
            failure, count = None, len(run_seed(options.mode, seed).saved) - 1
    except Exception as error:  # A crash of a state machine is a finding too.
        failure, count = f"{type(error).__name__}: {error}", 0
    return failure, count, time.process_time() - started_at


def run_batch(options):
    seeds = range(options.first_seed, options.first_seed + options.seed_count)
    failure_count = record_count = cpu_s = 0
    with ProcessPoolExecutor(options.jobs) as pool:
        results = pool.map(partial(try_seed, options), seeds, chunksize=2)
        for seed, (failure, count, seed_cpu_s) in zip(seeds, results, strict=True):
            record_count, cpu_s = record_count + count, cpu_s + seed_cpu_s
            if failure:
                failure_count += 1
                print(f"seed {seed}: {failure}", flush=True)
            if sys.stderr.isatty():
                print(f"seed {seed} of {seeds.stop}", end="\r", file=sys.stderr)
    print(
        f"{len(seeds)} seeds from {seeds.start}: {failure_count} failed, "
        f"{record_count} records saved, {cpu_s:.0f} CPU seconds"
    )
    return failure_count


def replay_seed(options):
    logging.basicConfig(level=logging.INFO, stream=sys.stdout, format=f"{'':11}log: %(message)s")
    transcript = Transcript(print, includes_messages=options.messages)
    with apply_mutant(options.mutant):
        run_seed(options.mode, options.replay, transcript)
    print("every check passed")


def main():
    parser = argparse.ArgumentParser(prog="python -m tests.simulator", description=__doc__)
    parser.add_argument(
        "mode",
        choices=(
            *("log", "truncation", "full", "outage", "defect"),
            *("solver", "overload", "bottleneck", "dense"),
        ),
        help="the map log alone, also truncated, or every role with random faults, an outage, "
        "a lasting defect, faults of solvers, too little CPU, one bottleneck or a dense band",
    )
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--seed-count", type=int, default=200)
    parser.add_argument("--jobs", type=int, help="processes; default: one per core")
    parser.add_argument("--mutant", choices=MUTANTS, help="break one rule on purpose")
    parser.add_argument("--replay", type=int, metavar="SEED", help="print one seed's transcript")
    parser.add_argument("--messages", action="store_true", help="with --replay: every message")
    options = parser.parse_args()
    threadpool_limits(1)
    if options.replay is not None:
        replay_seed(options)
    else:
        logging.disable()
        sys.exit(bool(run_batch(options)))


if __name__ == "__main__":
    main()
