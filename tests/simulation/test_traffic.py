"""The ground truth does not depend on the integrity of the kernel cache."""

import os
import subprocess
import sys

PROGRAM = """
import numpy as np
from spectrum_watch.simulation.traffic import mix_bits
print(mix_bits(np.uint64(1)))
"""


def test_truncated_cache_file_is_not_loaded(tmp_path):
    command = sys.executable, "-c", PROGRAM
    environment = os.environ | {"NUMBA_CACHE_DIR": str(tmp_path)}
    expected = subprocess.check_output(command, env=environment)
    (path,) = tmp_path.rglob("*mix_bits*.nbc")
    path.write_bytes(path.read_bytes()[:100])
    assert subprocess.check_output(command, env=environment) == expected
