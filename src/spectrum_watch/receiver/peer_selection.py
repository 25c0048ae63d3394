"""Which aggregators a receiver dials. No I/O."""

from collections.abc import Collection

from spectrum_watch.configuration import Configuration, NodeId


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
