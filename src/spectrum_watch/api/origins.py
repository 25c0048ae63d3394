"""Who heard a transmission, and where it came from."""

from typing import Literal

from msgspec import Struct


class ReceiverLevel(Struct, gc=False):
    """The mean of x² per channel in y = A x, in dB, plus the receiver's calibration."""

    id: int
    level_db: float
    calibrated: bool
    latitude: float
    longitude: float
    region: str


class Position(Struct, gc=False):
    """An ellipse that holds the emitter with 90% probability. Bearings are clockwise from north.

    That probability assumes one emitter. Two that are close look like one between them.
    """

    latitude: float
    longitude: float
    semi_major_km: float
    semi_minor_km: float
    bearing_degrees: float
    assumes_single_emitter: bool = True


class Origin(Struct, gc=False, omit_defaults=True):
    """The strongest `receivers` of an emission, the `region` of the strongest, and its position.

    Exactly one of `position` and `unknown_reason` is null. The exception is an incident whose
    levels a cut has removed: both are null, and `is_archived` is present.
    """

    receivers: list[ReceiverLevel]
    region: str | None
    sample_count: int
    position: Position | None
    unknown_reason: (
        Literal["not_measured", "too_few_receivers", "geometry", "no_single_source"] | None
    )
    is_archived: bool = False
