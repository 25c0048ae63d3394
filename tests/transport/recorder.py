"""A state machine that records its events."""

import math

from spectrum_watch.protocol.machine import StateMachine


class Recorder(StateMachine):
    def __init__(self):
        super().__init__()
        self.events = []

    def handle_connect(self, peer, now):
        self.events.append((peer, "connect"))

    def handle_disconnect(self, peer, now):
        self.events.append((peer, "disconnect"))

    def handle_message(self, peer, message, now):
        self.events.append((peer, message))

    def advance(self, now):
        return math.inf
