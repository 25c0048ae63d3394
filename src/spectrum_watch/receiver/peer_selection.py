"""Which aggregators a receiver dials. No I/O."""

from collections.abc import Collection

from spectrum_watch.configuration import Configuration, NodeId

IDLE_TIMEOUT_S = 5.0
SETTING_CHECK_INTERVAL_S = 300.0


class SettingCheck:
    """When a receiver asks a third aggregator for the settings: revoked ones need not tell it.

    It asks while they send no request. Whoever has their keys can forge requests, so it also asks
    at a long interval, which `phase` in [0, 1) spreads over the fleet.
    """

    def __init__(self, phase: float, now: float) -> None:
        self._started_at, self._check_time = now, now + (0.5 + phase) * SETTING_CHECK_INTERVAL_S

    def take_turn(self, request_age_s: float, now: float) -> bool:
        """Return whether to ask now."""
        if now >= self._check_time:
            self._check_time = now + SETTING_CHECK_INTERVAL_S
            return True
        return min(request_age_s, now - self._started_at) > IDLE_TIMEOUT_S


class AggregatorSelection:
    """Selects the receiver's own two aggregators, and others while it lacks a link to one of them.

    So a receiver keeps its old links until the new ones are open, and one that was off while its
    aggregators were replaced finds another, from which it learns the current list.
    """

    def __init__(self, receiver_id: int) -> None:
        self._receiver_id = receiver_id
        self._configuration: Configuration | None = None
        self._ranking: list[NodeId] = []
        self._substitute_index = 0

    def select_peers(
        self, configuration: Configuration, linked: Collection[NodeId], failing: Collection[NodeId]
    ) -> list[NodeId]:
        """`failing` are the selected peers that are refused, or unreachable beyond a restart."""
        if configuration is not self._configuration:
            self._configuration = configuration
            self._ranking = configuration.rank_aggregators(self._receiver_id)
        own, others = self._ranking[:2], self._ranking[2:]
        missing = [node for node in own if node not in linked]
        if not missing:
            self._substitute_index = 0
            return own
        if substitutes := [node for node in others if node in linked]:
            return own + substitutes[: len(missing)]
        if not others or not any(node in failing for node in missing):
            return own
        if others[self._substitute_index % len(others)] in failing:
            self._substitute_index += 1
        return [*own, others[self._substitute_index % len(others)]]
