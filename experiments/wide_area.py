"""`spectrum-watch bench` with a wide-area network between receivers and their aggregators.

    python -m experiments.wide_area --tls --duration 60

Each aggregator holds back every request and answer, so a round trip takes 20 to 25 ms more. There
is no packet loss, and all nodes still share one machine. See journal/separate-machines.md.
"""

import heapq
import itertools
import math
import random
import runpy
import sys
from collections import defaultdict
from unittest.mock import patch

from spectrum_watch.aggregator.machine import Aggregator
from spectrum_watch.configuration import Configuration, NodeId
from spectrum_watch.protocol.framing import Message
from spectrum_watch.protocol.fusion import Answer, Request

ONE_WAY_DELAY_S = 0.010
ONE_WAY_JITTER_S = 0.0025


class DistantAggregator(Aggregator):
    def __init__(self, configuration: Configuration) -> None:
        super().__init__(configuration)
        self._in_transit: list[tuple[float, int, NodeId, Message]] = []
        self._last_arrivals: defaultdict[tuple[NodeId, type], float] = defaultdict(float)
        self._order = itertools.count()

    def handle_message(self, peer: NodeId, message: Message, now: float) -> None:
        if type(message) is Answer:
            self._delay_message(peer, message, now)
        else:
            super().handle_message(peer, message, now)

    def advance(self, now: float) -> float:
        outbox, self.outbox = self.outbox, []
        for peer, message in outbox:
            if type(message) is Request:
                self._delay_message(peer, message, now)
            else:
                self.send(peer, message)
        while self._in_transit and self._in_transit[0][0] <= now:
            _, _, peer, message = heapq.heappop(self._in_transit)
            if type(message) is Request:
                self.send(peer, message)
            else:
                super().handle_message(peer, message, now)
        return min(super().advance(now), self._in_transit[0][0] if self._in_transit else math.inf)

    def _delay_message(self, peer: NodeId, message: Message, now: float) -> None:
        """As with TCP, no message overtakes another."""
        key = peer, type(message)
        arrival = now + ONE_WAY_DELAY_S + random.random() * ONE_WAY_JITTER_S
        arrival = self._last_arrivals[key] = max(arrival, self._last_arrivals[key])
        heapq.heappush(self._in_transit, (arrival, next(self._order), peer, message))


if __name__ == "__main__":
    sys.argv[1:1] = ["bench"]
    with patch("spectrum_watch.aggregator.server.Aggregator", DistantAggregator):
        runpy.run_module("spectrum_watch", run_name="__main__")
