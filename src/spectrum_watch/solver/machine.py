"""A solver's state machine. It only keeps its links open."""

import math

from spectrum_watch.configuration import NodeId
from spectrum_watch.errors import ProtocolError
from spectrum_watch.protocol.framing import Message
from spectrum_watch.protocol.machine import StateMachine


class Solver(StateMachine):
    def handle_message(self, peer: NodeId, message: Message, now: float) -> None:
        raise ProtocolError(f"{peer} sent an unexpected {type(message).__name__}")

    def advance(self, now: float) -> float:
        return math.inf
