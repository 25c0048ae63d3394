"""What an aggregator has told one coordinator about its receivers. No I/O."""

from collections import deque

from spectrum_watch.protocol.fusion import Health


class MembershipLog:
    """Sets of receivers are bitmaps."""

    def __init__(self, healths: dict[int, Health], linked: int) -> None:
        self._changes: dict[int, Health | None] = dict(healths)
        self._unsent = self.unconfirmed = linked
        """The receivers whose matrices the coordinator may not know. Sums reach it through other
        links, so these are not asked: it could not tell that one duplicates another."""
        self._sent: deque[tuple[int, int]] = deque()
        """The number of each message that is not known to have been read, and its new matrices."""
        self._sent_count = 0

    def add_change(self, receiver_id: int, health: Health | None, *, has_new_matrix: bool) -> None:
        self._changes[receiver_id] = health
        self._unsent |= has_new_matrix << receiver_id
        self.unconfirmed |= self._unsent

    def take_changes(self) -> dict[int, Health | None]:
        """Return the changes for the next `Membership`."""
        self._sent_count += 1
        if self._unsent:
            self._sent.append((self._sent_count, self._unsent))
        changes, self._changes, self._unsent = self._changes, {}, 0
        return changes

    def confirm_messages(self, count: int) -> None:
        while self._sent and self._sent[0][0] <= count:
            self._sent.popleft()
        self.unconfirmed = self._unsent
        for _, receivers in self._sent:
            self.unconfirmed |= receivers
