"""When a request is repeated at each gateway, and when it is given up. No I/O."""

import math
import random
from collections.abc import Iterable
from http import HTTPStatus

from spectrum_watch.client.errors import (
    AttemptError,
    GatewayUnavailableError,
    RequestRefusedError,
    ServerError,
)
from spectrum_watch.errors import InputError

MIN_RETRY_DELAY_S = 0.1


class RetrySchedule:
    """Delays double up to `max_delay_s`, with jitter, and count from the failed attempt's start."""

    def __init__(
        self,
        urls: Iterable[str],
        deadline: float,
        max_delay_s: float,
        response_deadline: float = -math.inf,
    ) -> None:
        """`response_deadline` is until when the caller would await a slow response."""
        self._urls, self._deadline, self._max_delay_s = set(urls), deadline, max_delay_s
        self._response_deadline = response_deadline
        self._errors: dict[str, AttemptError | RequestRefusedError] = {}
        self._delays_s: dict[str, float] = {}
        self._retry_times: dict[str, float] = {}

    def get_deadline(self) -> float:
        """After status 410, a running gateway that may have an archive counts as a slow one."""
        errors = self._errors.values()
        if self._list_truncated_bodies() and any(isinstance(e, ServerError) for e in errors):
            return max(self._deadline, self._response_deadline)
        return self._deadline

    def get_retry_time(self, url: str) -> float:
        return self._retry_times.get(url, -math.inf)

    def add_failure(
        self, url: str, error: AttemptError | RequestRefusedError, started_at: float
    ) -> None:
        delay_s = self._delays_s.get(url, MIN_RETRY_DELAY_S)
        self._errors[url], self._delays_s[url] = error, min(2 * delay_s, self._max_delay_s)
        self._retry_times[url] = started_at + delay_s * random.SystemRandom().uniform(0.5, 1)

    def raise_if_final(self, now: float, note: str = "") -> None:
        """Raise if every gateway has failed, and either the time is up or a retry cannot help."""
        if self._errors.keys() != self._urls:
            return
        message = "; ".join(map(str, self._errors.values())) + note
        refusals = [item for item in self._errors.values() if isinstance(item, RequestRefusedError)]
        if len(refusals) == len(self._urls):
            raise RequestRefusedError(message, refusals[0].body, refusals[0].status)
        bodies, is_overdue = self._list_truncated_bodies(), now >= self.get_deadline()
        if bodies and (is_overdue or len(bodies) == len(self._urls)):
            raise RequestRefusedError(message, bodies[0], HTTPStatus.GONE)
        if all(isinstance(e, AttemptError) and e.is_unverified for e in self._errors.values()):
            raise InputError(f"{message}; check authority_path")
        if is_overdue:
            raise GatewayUnavailableError(f"no gateway is available: {message}")

    def _list_truncated_bodies(self) -> list[bytes]:
        errors = (error for error in self._errors.values() if isinstance(error, AttemptError))
        return [error.truncated_body for error in errors if error.truncated_body is not None]
