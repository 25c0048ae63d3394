"""Where one frame's latency went."""

from typing import Literal, cast

from msgspec import Struct

from spectrum_watch.protocol.bitmaps import Ranges
from spectrum_watch.protocol.traces import Stage

StageName = Literal[
    "election",
    "opening",
    "measurement",
    "quorum",
    "stragglers",
    "verification",
    "further_iterations",
    "earlier_frame",
    "status",
    "save",
    "delivery",
]
STAGE_NAMES = {stage: cast(StageName, stage.name.lower()) for stage in Stage}


class TraceSpan(Struct, frozen=True):
    """`iteration` counts from 1 in each attempt. `awaited_receivers` were the last awaited."""

    stage: StageName
    duration_ms: float
    iteration: int | None = None
    awaited_receivers: Ranges = ()
    awaited_frame: int | None = None


class FrameTrace(Struct, frozen=True):
    """The `spans` start at the frame's end by the cluster's clock, and add up to `latency_ms`.

    The last is `delivery` to this gateway, which is exact to within `delivery_error_ms`. If that is
    null, the delivery is unknown and `latency_ms` ends with the save.
    """

    frame: int
    coordinator: int
    latency_ms: float
    latency_budget_ms: float
    spans: list[TraceSpan]
    delivery_error_ms: float | None
