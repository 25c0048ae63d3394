"""What the receivers have said about one frame, or about one range of frames."""

from collections import defaultdict
from dataclasses import dataclass, field
from typing import Self

from msgspec import Struct

from spectrum_watch.protocol.bitmaps import decode_bitmap, encode_bitmap
from spectrum_watch.protocol.fusion import PROVISIONAL_OUTCOMES, Outcome


class EncodedReplies(Struct, array_like=True, frozen=True):
    pending: bytes
    contributors: bytes
    outcomes: dict[Outcome, bytes]


@dataclass(slots=True)
class Replies:
    """Every set of receivers is a bitmap."""

    pending: int = 0
    """The receivers that may still answer."""
    contributors: int = 0
    outcomes: defaultdict[Outcome, int] = field(default_factory=lambda: defaultdict(int))

    @classmethod
    def decode(cls, encoded: EncodedReplies) -> Self:
        replies = cls(decode_bitmap(encoded.pending), decode_bitmap(encoded.contributors))
        replies.outcomes.update({key: decode_bitmap(x) for key, x in encoded.outcomes.items()})
        return replies

    def encode(self) -> EncodedReplies:
        outcomes = {key: encode_bitmap(item) for key, item in self.outcomes.items() if item}
        return EncodedReplies(
            encode_bitmap(self.pending), encode_bitmap(self.contributors), outcomes
        )

    @property
    def expected(self) -> int:
        """The pending receivers whose radios are not silent."""
        return self.pending & ~self.outcomes[Outcome.WAITING]

    @property
    def silent(self) -> int:
        """The pending receivers without even a provisional outcome."""
        silent = self.pending
        for outcome in PROVISIONAL_OUTCOMES:
            silent &= ~self.outcomes[outcome]
        return silent

    @property
    def postponed(self) -> int:
        """The receivers that answered a recovery task before their radios had resent the frame."""
        unsent = self.outcomes[Outcome.DELAYED] | self.outcomes[Outcome.IMMINENT]
        return unsent & ~self.pending & ~self.contributors

    @property
    def holding(self) -> int:
        """The receivers that have a proven measurement, or may have one within a range."""
        return self.contributors | self.outcomes[Outcome.STORED] | self.outcomes[Outcome.MIXED]

    @property
    def unproven(self) -> int:
        """The receivers whose measurements only a marked, recovered map can use."""
        return self.outcomes[Outcome.UNPROVEN]

    @property
    def lacking(self) -> int:
        """The receivers that will never have a valid measurement."""
        return self.outcomes[Outcome.SKIPPED] | self.outcomes[Outcome.INVALID]
