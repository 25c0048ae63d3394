"""Whether a gateway has every confirmed version of the tokens.

A version is confirmed only once the holders have it, and a link carries it before any later
message. So a holder's answer to a recent query shows that the gateway has what that holder had.
"""

import asyncio
import time
from contextlib import suppress

from spectrum_watch.gateway.errors import UnavailableError
from spectrum_watch.gateway.follower import STATUS_TIMEOUT_S, HolderView
from spectrum_watch.gateway.log import LAG_TIMEOUT_S, MapLog
from spectrum_watch.replication.quorum import compute_majority


class SettingFreshness:
    def __init__(self, log: MapLog) -> None:
        self.has_reached_majority = False
        """Whether most holders have been connected at once since the gateway started."""
        self._log, self._holders = log, log.follower.holders
        self._stale_since: float | None = None

    def update_state(self, now: float) -> bool:
        """Return whether the settings are current."""
        reachable = [holder for holder in self._holders if holder.is_reachable(now)]
        self.has_reached_majority |= len(reachable) >= compute_majority(len(self._holders))
        # While the holders recover, as at a start, only all of them together are sure to know.
        is_current = self._log.follower.is_serving(now) or (
            len(reachable) == len(self._holders)
            and all(_has_reported(holder, now) for holder in reachable)
        )
        self._stale_since = None if is_current else self._stale_since or now
        return is_current

    async def wait_until_current(self) -> bool:
        """Wait only at the start of an interruption, so that clients of a long one fail over."""
        if self.update_state(time.monotonic()):
            return True
        assert self._stale_since is not None
        with suppress(TimeoutError):
            async with asyncio.timeout(self._stale_since + LAG_TIMEOUT_S - time.monotonic()):
                while not self.update_state(time.monotonic()):
                    await self._log.changed.wait()
                return True
        return False

    def create_error(self) -> UnavailableError:
        now = time.monotonic()
        states = [
            f"; holder-{number} is {'recovering' if holder.is_reachable(now) else 'unreachable'}"
            for number, holder in enumerate(self._holders)
            if not holder.is_serving(now)
        ]
        reason = "this gateway reaches no serving holder that knows which tokens are in force"
        return UnavailableError(reason + "".join(states))

    def has_delivered(self, sent_at: float) -> bool:
        """Return whether most holders, or one with a leader, have what was sent by `sent_at`."""
        reports = [item.end_report for item in self._holders if item.end_report.sent_at > sent_at]
        is_majority = len(reports) >= compute_majority(len(self._holders))
        return is_majority or any(report.is_confirmed for report in reports)


def _has_reported(holder: HolderView, now: float) -> bool:
    """A recovering holder answers no query."""
    return not holder.is_serving(now) or now - holder.end_report.sent_at < STATUS_TIMEOUT_S
