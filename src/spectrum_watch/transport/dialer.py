"""When to connect to a peer and at which of its addresses, and the log of failures."""

import logging
import math
import ssl

from spectrum_watch.configuration import Endpoint, NodeId
from spectrum_watch.transport.resolver import Address, Resolver

MIN_REDIAL_DELAY_S = 0.02
MAX_REDIAL_DELAY_S = 0.15
REFUSED_REDIAL_DELAY_S = 0.5
FIRST_WARNING_DELAY_S = 5.0
"""A peer that starts or restarts within this time causes no warning."""
WARNING_INTERVAL_S = 300.0

logger = logging.getLogger(__name__)


class Dialer:
    """`record_failure` follows every attempt that has an address, even after `record_success`."""

    def __init__(self, peer: NodeId, endpoint: Endpoint) -> None:
        self.peer, self.endpoint = peer, endpoint
        self.dial_time = 0.0
        """When the next attempt is due. Infinite while a connection exists."""
        self.is_failing = False
        """Whether every attempt has failed for `FIRST_WARNING_DELAY_S`."""
        self.is_refused = self.is_unverified = False
        """Whether the last failure was a refusal by either side, and of an unknown certificate."""
        self._resolver = Resolver(endpoint)
        self._delay_s = MIN_REDIAL_DELAY_S
        self._address: Address | None = None
        self._errors: dict[Address, str] = {}
        """The last failure of each address since the last success, oldest first."""
        self._warning_time: float | None = None

    def start_attempt(self, now: float) -> Address | None:
        """Return the address that failed least recently, or None while the name is unresolved."""
        self._resolver.refresh_addresses(now)
        ranks = {address: rank for rank, address in enumerate(self._errors)}
        self._address = min(
            self._resolver.addresses,
            key=lambda address: (ranks.get(address, -1), address != self._address),
            default=None,
        )
        if self._address is None:
            self._schedule_attempt(now)
        else:
            self.dial_time = math.inf
        return self._address

    def record_success(self) -> None:
        if self.is_failing:
            logger.info("connected to %s", self.peer)
        self._errors.clear()
        self.is_refused = self.is_unverified = False
        self._delay_s, self._warning_time, self.is_failing = MIN_REDIAL_DELAY_S, None, False

    def record_failure(
        self, error: Exception, now: float, *, was_open: bool = False, is_refusal: bool = False
    ) -> None:
        """Schedule the next attempt. The address of a link that `was_open` is tried first."""
        if self._address is not None and not was_open:
            self._errors.pop(self._address, None)
            self._errors[self._address] = f"{self._address.socket_address[0]}: {error}"
        self.is_refused = is_refusal
        self.is_unverified = isinstance(error, ssl.SSLCertVerificationError)
        if is_refusal:
            self._delay_s = REFUSED_REDIAL_DELAY_S
        self._schedule_attempt(now)

    def describe_failure(self) -> str | None:
        """Return why the attempts since the last success have failed, if any has."""
        causes = self._errors.values() if self._resolver.addresses else [self._resolver.error]
        target = f"{self.peer} at {self.endpoint.url_authority}"
        return f"cannot connect to {target} ({'; '.join(causes)})" if causes else None

    def _schedule_attempt(self, now: float) -> None:
        self.dial_time = now + self._delay_s
        self._delay_s = min(1.5 * self._delay_s, MAX_REDIAL_DELAY_S)
        if self._warning_time is None:
            self._warning_time = now + FIRST_WARNING_DELAY_S
        elif now >= self._warning_time:
            self._warning_time, self.is_failing = now + WARNING_INTERVAL_S, True
            logger.warning("%s", self.describe_failure())
