"""Alerts, and the incidents that group them."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

from spectrum_watch.api.origins import Origin
from spectrum_watch.api.selection import Extent, Interval, Observation
from spectrum_watch.errors import InputError

IncidentState = Literal["new", "acknowledged", "suppressed"]
IncidentActionName = Literal["acknowledge", "annotate", "suppress", "reopen"]
IncidentSort = Literal["start", "end", "duration", "frequency", "score", "alerts"]
ACTION_STATES: dict[IncidentActionName, IncidentState] = {
    "acknowledge": "acknowledged",
    "suppress": "suppressed",
    "reopen": "new",
}


class Alert(Struct, gc=False):
    """The first frame in which an emission was listed while no licence covered all its channels.

    `id` is `LOG_FRAME-NUMBER`, the same on every gateway. `log_frame` is `frame`, unless the alert
    follows from `recovered` maps. `emission_id`, the channels and `score` are as of `frame`.
    `unproven_time` means that its recovered map has `unproven_contributors`.
    `single_receiver` means that each listing so far rests on one receiver, so it can be a spur.
    """

    id: str
    frame: int
    time: str
    emission_id: str
    first_channel: int
    last_channel: int
    low_hz: float
    high_hz: float
    unlicensed_channels: list[int]
    score: float
    recovered: bool
    log_frame: int
    outside_licence_area: bool = False
    unproven_time: bool = False
    origin: Origin | None = None
    single_receiver: bool = False


class AlertPage(Struct):
    """Alerts in log order. Only a null `next_cursor` marks the end."""

    interval: Interval
    alerts: list[Alert]
    next_cursor: str | None
    observation: Observation


class IncidentSettings(Struct, forbid_unknown_fields=True):
    """An incident ends once its channels have been idle for `hold_s`."""

    hold_s: Annotated[float, Meta(gt=0, le=86_400)]


class IncidentAction(Struct, forbid_unknown_fields=True):
    """With `duration_s`, `suppress` ends after it, and covers new incidents in its channels."""

    action: IncidentActionName
    note: Annotated[str, Meta(max_length=4000)] = ""
    duration_s: Annotated[float, Meta(gt=0, le=366 * 86_400)] | None = None

    def __post_init__(self) -> None:
        if self.action == "annotate" and not self.note.strip():
            raise InputError("annotate needs a note")
        if self.action != "suppress" and self.duration_s is not None:
            raise InputError(f"duration_s applies to suppress, not to {self.action}")


class SavedIncidentAction(Struct, omit_defaults=True):
    """`author` is the name of the token that sent the action. `duration_s` is a suppression's."""

    frame: int
    time: str
    author: str
    action: IncidentActionName
    note: str
    duration_s: float | None = None


class Incident(Extent):
    """Alerts on the same channels, each within the hold time of an earlier one's emission.

    `id` has the form of an alert's. It was listed in `active_frame_count` maps, and is `ongoing`
    until the hold time has passed. `recovered` means that one of those maps is a recovered one.
    If `hop_channel_count` is not 0, it groups the brief transmissions on that many channels, as
    from frequency hoppers, and `active_frame_count` is the sum over those. `end_uncertain` means
    that `end_frame` does not show it idle: it is unobserved, or lacks an outside position.
    `single_receiver` means that each listing rests on one receiver, so it can be a radio's spur.
    `outside_licence_area` means that it has a transmission on a licensed channel, which was located
    outside the area of each of that channel's licences.
    """

    peak_score: float
    alert_count: int
    active_frame_count: int
    ongoing: bool
    recovered: bool
    state: IncidentState
    suppressed_until: str | None
    suppressed_by: str | None
    actions: list[SavedIncidentAction]
    hop_channel_count: int = 0
    end_uncertain: bool = False
    origin: Origin | None = None
    single_receiver: bool = False
    outside_licence_area: bool = False


class IncidentPage(Struct):
    """`total_count` incidents match the query. There are none until `licences_loaded`.

    While `regrouping`, some recovered maps or positions are saved but not yet in the incidents.
    """

    interval: Interval
    observation: Observation
    incidents: list[Incident]
    total_count: int
    next_cursor: str | None
    hold_s: float
    licences_loaded: bool
    regrouping: bool = False
