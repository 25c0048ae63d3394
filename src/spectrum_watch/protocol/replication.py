"""Messages that replicate the map log. docs/map-log.md gives the rules.

A holder sends `Accepted`, and a `Promise` with `is_writable`, only after the state that they report
is on its disk.
"""

from typing import Annotated, NamedTuple

from msgspec import Meta, field

from spectrum_watch.protocol.checkpoints import HolderSignature
from spectrum_watch.protocol.framing import Message
from spectrum_watch.protocol.reads import Read, Segment
from spectrum_watch.protocol.records import Frame

MAX_SECONDS = 1e11
Seconds = Annotated[float, Meta(ge=0, le=MAX_SECONDS)]
"""The bounds also refuse NaN."""

MAX_SLOWDOWN = 32

Epoch = tuple[Annotated[int, Meta(ge=0, lt=2**62)], Annotated[int, Meta(ge=0, le=2**63 - 1)]]
"""(counter, random), fresh for each candidacy."""

NO_EPOCH: Epoch = (0, 0)
MAX_WRITE_DURATION_S = 10.0


class Position(NamedTuple):
    """A record boundary. The chain hash identifies every record before `frame`."""

    frame: Frame
    hash: bytes


class Responsiveness(NamedTuple):
    """How quickly a coordinator could do any work. `ResponsivenessMonitor` measures it."""

    delay_s: Seconds = 0.0
    """The time of a probe in which the process was not runnable: pauses and the round trip."""
    slowdown: Annotated[float, Meta(ge=1, le=MAX_SLOWDOWN)] = 1.0
    """The time spent running or waiting for a CPU, per unit of CPU time."""
    pause_s: Seconds = 0.0
    """The part of `delay_s` that only some of the probes had."""


class Probe(Message, frozen=True, tag=30):
    """Ask for a pre-vote and the holder's clock. It changes no durable state."""

    sent_at: Seconds
    preempts: bool
    """The sender reaches enough receivers to replace a leader that yields."""
    holder_count: int
    responsiveness: Responsiveness = field(default_factory=Responsiveness)
    """The worst of the sender's recent intervals and its last term."""
    min_lease_s: Seconds = 0.0
    """The sender is this slow itself, so a leader that is silent for less time has not failed."""
    has_aggregator: bool = False
    """The sender can close frames, if only as `insufficient`, unlike an isolated leader."""


class PreVote(Message, frozen=True, tag=31):
    sent_at: Seconds
    """Copied from the `Probe`."""
    unix_time: Seconds
    granted: bool
    recovering: bool
    promise: Epoch
    saved_end_frame: Frame = 0
    """Zero while the holder is recovering."""
    write_duration_s: Annotated[float, Meta(ge=0, le=MAX_WRITE_DURATION_S)] = 0.0
    """How long the holder's latest write took."""
    is_writable: bool = True


class Prepare(Message, frozen=True, tag=32):
    """A candidate's request for a promise, repeated as the leader's heartbeat."""

    epoch: Epoch
    round: int
    confirmed_round: int
    """The last round that succeeded. Zero before the election, which asks for `Promise.records`."""
    lease_s: Annotated[float, Meta(ge=0, le=1e6)]
    """How long to deny pre-votes after `epoch` or `confirmed_round` increases."""
    yields: bool
    """The sender reaches too few receivers."""
    holder_count: int
    """A holder ignores any count but its own: majorities of different counts can be disjoint."""
    responsiveness: Responsiveness = field(default_factory=Responsiveness)
    """The best of the sender's recent intervals."""
    saved_positions: dict[int, Position] = field(default_factory=dict)
    """Each holder's saved position, by id. A candidate sends them if any holder is recovering."""
    is_isolated: bool = False
    """No aggregator answers the sender."""


class Promise(Message, frozen=True, tag=33):
    epoch: Epoch
    round: int
    nonce: int
    recovering: bool
    synchronized: bool
    """The holder has stored this epoch's `Synchronize` and every `Append` since."""
    log_epoch: Epoch
    saved: Position
    end: Position
    last_saved_record: bytes | None
    records: list[bytes]
    """From `saved` to `end`. This and `last_saved_record` are sent only to a candidate."""
    conflicts: tuple[int, ...] = ()
    """The holders in `Prepare.saved_positions` that this holder's saved records contradict."""
    computed_from_frame: Frame | None = None
    """As in `Synchronize`, or None if the holder cannot vouch for any record."""
    has_lost_log: bool = False
    """The holder has quarantined its database, and no leader has synchronized it since."""
    is_writable: bool = True
    """If False, the holder keeps this promise only in memory, and replies as a recovering one."""


class Refused(Message, frozen=True, tag=34):
    """The holder has promised a higher epoch than that of a `Prepare`."""

    promise: Epoch


class Synchronize(Message, frozen=True, tag=35):
    """Replace the unsaved records with all that the leader has adopted or proposed."""

    epoch: Epoch
    nonce: int
    previous: Position
    records: list[bytes]
    computed_from_frame: Frame | None = None
    """Leaders computed the records from this frame on. An edited disk may have supplied others."""


class Append(Message, frozen=True, tag=36):
    epoch: Epoch
    previous: Position
    records: list[bytes]


class Accepted(Message, frozen=True, tag=37):
    epoch: Epoch
    end: Position


class Commit(Message, frozen=True, tag=38):
    """The log up to `saved` is saved. That is true in every epoch, so the message names none."""

    saved: Position


class SignedPosition(Message, frozen=True, tag=39):
    """A holder's part of a checkpoint."""

    position: Position
    signature: HolderSignature


class ChainQuery(Message, frozen=True, tag=46):
    """Ask another holder whether its saved log passes through `position`."""

    position: Position


class ChainReply(Message, frozen=True, tag=47):
    position: Position
    is_match: bool | None
    """None if the holder cannot tell."""


class Truncated(Message, frozen=True, tag=48):
    """Precedes the empty `Segment` for a peer that has read a frame which a cut has removed."""

    first_frame: Frame
    """Where the sender's records start."""


class StoredBlocks(Message, frozen=True, tag=49):
    """The sender's blocks from `frame` as its disk has them, or only their digest, or neither."""

    frame: Frame
    blocks: list[tuple[Position, Position, bytes]]
    digest: bytes


CoordinatorToHolder = Probe | Prepare | Synchronize | Append | Commit | Read
HolderToCoordinator = PreVote | Promise | Refused | Accepted | SignedPosition | Segment
HolderToHolder = Read | Segment | ChainQuery | ChainReply | Truncated | StoredBlocks
