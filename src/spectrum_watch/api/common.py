"""What every endpoint shares: headers, limits and errors."""

from typing import Literal

from msgspec import Struct

CLUSTER_ID_HEADER = "spectrum-cluster-id"
CHANGE_ID_HEADER = "spectrum-change-id"
CHANGE_SUBMITTED_HEADER = "spectrum-change-submitted"
AWAITS_RECOVERY_HEADER = "spectrum-awaits-recovery"
FROM_FRAME_HEADER = "spectrum-from-frame"
"""The response header that names a stream's first frame."""
MAX_LIST_SIZE = 10_000
"""The most emissions or alerts in a page."""
ExportFormat = Literal["csv", "jsonl", "sigmf", "evidence"]


class ErrorBody(Struct):
    """The body of every 4xx and 5xx response."""

    detail: str
