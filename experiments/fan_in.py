"""Run a `spectrum-watch` command with another number of aggregators.
See journal/decisions/scheduling/tree.md.

python -m experiments.fan_in AGGREGATOR_COUNT bench [OPTION ...]
"""

import sys
from functools import partial
from unittest.mock import patch

from spectrum_watch.cli.main import main
from spectrum_watch.cluster import provisioning

if __name__ == "__main__":
    layout = partial(provisioning.Layout, aggregator_count=int(sys.argv.pop(1)))
    with patch.object(provisioning, "Layout", layout):
        main()
