"""Run a procedure benchmark in which commands and starting nodes get only idle CPU time.

    python -m experiments.idle_starts procedures DIRECTORY [INIT_OPTION...]
    python -m experiments.idle_starts access_procedures [OPTION...]

Separate machines would start on their own cores, whereas the benchmarks' loopback machines take the
running nodes' time. See journal/decisions/operations/procedure-latency.md.
"""

import sys
from importlib import import_module

from benchmarks import access_procedures
from tests import live_cluster, procedures

PROLOGUE = """
import os

def set_niceness(increment, nice=os.nice):
    if increment < 0:  # A loaded server or radio. A receiver sets its own policy.
        os.sched_setscheduler(0, os.SCHED_OTHER, os.sched_param(0))
    return nice(increment)

os.nice = set_niceness
os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
"""

if __name__ == "__main__":
    command = [sys.executable, "-c", f"{PROLOGUE}import spectrum_watch.__main__"]
    access_procedures.COMMAND[:] = live_cluster.COMMAND[:] = command
    procedures.NEXT_RELEASE = PROLOGUE + procedures.NEXT_RELEASE
    import_module(f"benchmarks.{sys.argv.pop(1)}").main()
