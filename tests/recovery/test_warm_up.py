"""A kernel that the warm-up misses is compiled during a solver's first frame, for seconds."""

import subprocess
import sys
from pathlib import Path

PROGRAM = """
from spectrum_watch.recovery.compilation import compile_fusion_kernels, compile_kernels
from spectrum_watch.recovery.kernel_cache import CACHED_KERNELS

compile_kernels()
compile_fusion_kernels()

from benchmarks.ground_truth import Conditions, World, judge_maps

counts = {kernel: len(kernel.signatures) for kernel in CACHED_KERNELS}
for family, carrier_count in ("gaussian", 5), ("gaussian", 40), ("sub-band", 5), ("filtered", 5):
    world = World(1, 100, family, projection_count=32, channel_count=256)
    judge_maps(Conditions(world, carrier_count, shadowing_db=8), 10)
print([kernel.__name__ for kernel in counts if len(kernel.signatures) > counts[kernel]])
"""


def test_plain_dense_and_structured_frames_need_no_other_kernel():
    root = Path(__file__).parents[2]
    output = subprocess.check_output([sys.executable, "-c", PROGRAM], cwd=root, text=True)
    assert output.strip() == "[]"
