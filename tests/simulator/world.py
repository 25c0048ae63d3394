"""Virtual time, processes and TCP-like links. It plays the part of `transport.server.Server`.

A link delivers in order, so a retransmitted message delays those behind it. A partition stalls one
direction. Each end notices a broken link by itself, possibly much later, so links can be half-open.
A process is busy for a time per message, and meanwhile its input queues.
"""

import heapq
import math
from collections import defaultdict
from functools import cache

from spectrum_watch.configuration import Role
from spectrum_watch.protocol import session
from spectrum_watch.protocol.framing import encode_message
from spectrum_watch.replication.responsiveness import ProcessTimes

START_TIME = 100.0
UNIX_OFFSET_S = 1_800_000_000.0
MIN_STEP_S = 2e-5
REDIAL_DELAY_S = 0.04
MAX_EVENT_COUNT = 3_000_000
MIN_RETRANSMISSION_TIMEOUT_S = 0.2
RETRANSMISSION_TIMEOUT_SHARE = 0.1
"""The other losses are repaired by a fast retransmission, in one or two round trips."""

CONNECT, DISCONNECT = "connect", "disconnect"


class ViolationError(AssertionError):
    """A checker found a broken promise."""


class World:
    def __init__(self, random, transcript=None):
        self.random = random
        self.now = START_TIME
        self.transcript = transcript
        self.processes = {}
        self.send_observers = defaultdict(list)
        """By message type: functions of (sender, recipient, message)."""
        self.receive_observers = defaultdict(list)
        self.wire_observers = []
        """Functions of (sender, recipient, bytes). With any, messages pass through the codec."""
        self.delay_s = 0.0002
        self.jitter_s = 0.0002
        self.access_links = {}
        """The `LinkClass` between a receiver and its aggregators, by receiver."""
        self.duplicate_probabilities = {}
        self.stalled_until = {}
        """By (sender, recipient)."""
        self.byte_counts, self.byte_rates, self._sent_times = {}, {}, {}
        """By (sender, recipient's role), for the keys of `byte_counts`. Rates are per second."""
        self.event_count = 0
        self._events = []

    def log_event(self, text):
        if self.transcript:
            self.transcript.log_event(self.now - START_TIME, text)

    def schedule(self, time, function, *arguments):
        self.event_count += 1
        heapq.heappush(self._events, (time, self.event_count, function, arguments))

    def run_for(self, duration_s):
        end, events = self.now + duration_s, self._events
        while events and events[0][0] <= end:
            self.now, number, function, arguments = heapq.heappop(events)
            function(*arguments)
            if number > MAX_EVENT_COUNT:
                raise ViolationError(f"liveness: more than {MAX_EVENT_COUNT} events")
        self.now = end

    def stall(self, sender, recipient, duration_s):
        until = max(self.stalled_until.get((sender, recipient), 0), self.now + duration_s)
        self.stalled_until[sender, recipient] = until

    def is_stalled(self, first, second):
        pairs = (first, second), (second, first)
        return any(self.stalled_until.get(pair, 0) > self.now for pair in pairs)

    def transmit(self, end, message):
        """Queue `message` behind everything else that is in flight to `end`."""
        time = self.now + end.other.process.busy_s
        if self.byte_counts and message is not DISCONNECT:
            time = self._occupy_link((end.peer, end.process.node.role), message, time)
        if self.stalled_until:
            time = max(time, self.stalled_until.get((end.peer, end.process.node), 0))
        time += self.delay_s + self.jitter_s * self.random.random()
        if link := self.access_links.get(end.site):
            time += self._draw_access_delay_s(link)
        end.arrival_time = time = max(time, end.arrival_time)
        self.schedule(time, end.process.deliver, end, message)

    def _occupy_link(self, key, message, time):
        """Return when `message` has left, behind the earlier ones of `key`."""
        if key in self.byte_counts:
            self.byte_counts[key] += (size := len(encode_message(message)))
            time = max(time, self._sent_times.get(key, 0))
            time = self._sent_times[key] = time + size / self.byte_rates.get(key, math.inf)
        return time

    def _draw_access_delay_s(self, link):
        random = self.random
        delay_s = (link.round_trip_s + link.jitter_s * random.random()) / 2
        while random.random() < link.loss_probability:
            delay_s += link.round_trip_s * random.uniform(1, 2)
            if random.random() < RETRANSMISSION_TIMEOUT_SHARE:
                delay_s += MIN_RETRANSMISSION_TIMEOUT_S
        return delay_s


class LinkEnd:
    __slots__ = ("arrival_time", "is_cut", "other", "peer", "process", "site")

    def __init__(self, process, peer):
        self.process, self.peer = process, peer
        nodes = {node.role: node for node in (process.node, peer)}
        self.site = nodes.get(Role.RECEIVER) if Role.AGGREGATOR in nodes else None
        """The receiver whose access link this link crosses."""
        self.arrival_time = 0.0
        self.is_cut = False
        """Nothing further reaches this end, except the news that the link is closed."""


@cache
def get_decoder(sender_role, recipient_role):
    reader = session.create_reader()
    hellos = [session.Hello(1, "", role, 0, 0) for role in (sender_role, recipient_role)]
    session.accept_hello(reader, *hellos, None)
    return reader.decode


class Process:
    """One node. `create_machine` runs at every start; only the disk outlives a stop."""

    def __init__(self, world, node, create_machine, dial=()):
        self.world, self.node = world, node
        self.create_machine = create_machine
        self.machine = None
        self.clock_step_s = 0.0
        self.message_cpu_s = 0.0
        """The CPU time of receiving or sending one message."""
        self.host = None
        """The `Host` whose cores it shares. Without one, it has a core of its own."""
        self.running_s = self.runnable_s = 0.0
        """The time on a core of `host`, and that plus the time spent waiting for one."""
        self.start_count = 0
        self.links = {}
        self._dial = list(dial)
        self._inbox = []
        self._blocked_until = 0.0
        self.busy_s = 0.0
        """The CPU time of the latest step, after which its output leaves."""
        self._wake_time = math.inf
        world.processes[node] = self

    def read_wall_clock(self):
        return UNIX_OFFSET_S + self.world.now + self.clock_step_s

    def read_times(self, now):
        return ProcessTimes(now, self.running_s, self.runnable_s)

    def start(self):
        if self.machine is None:
            self.world.log_event(f"{self.node} starts")
            self.start_count += 1
            self.machine = self.create_machine(self)
            self._blocked_until, self._wake_time = 0.0, math.inf
            self._wake_at(self.world.now)
            for peer in self._dial:
                self.world.schedule(self.world.now, self._connect, peer, self.start_count)

    def stop(self, *, is_power_loss=False):
        """A crash closes the links. After a power loss, peers find out by a timeout."""
        world = self.world
        for end in self.links.values():
            end.is_cut = True
            if is_power_loss:
                end.other.is_cut |= world.random.random() < 0.8  # Unsent data is lost too.
                time = world.now + world.random.uniform(0, 1)
                world.schedule(time, end.other.process.deliver, end.other, DISCONNECT)
            else:
                world.transmit(end.other, DISCONNECT)
        self.machine, self.links, self._inbox = None, {}, []

    def pause(self, duration_s):
        self._blocked_until = max(self._blocked_until, self.world.now + duration_s)

    def cut_link(self, peer, max_detection_s):
        if end := self.links.get(peer):
            for item in (end, end.other):
                item.is_cut = True
                time = self.world.now + self.world.random.uniform(0, max_detection_s)
                self.world.schedule(time, item.process.deliver, item, DISCONNECT)

    def deliver(self, end, message):
        if end.is_cut and message is not DISCONNECT:
            return
        if self.links.get(end.peer) is not end:
            return
        self._inbox.append((end.peer, message))
        if message is DISCONNECT:
            del self.links[end.peer]
            if end.peer in self._dial:
                time = self.world.now + REDIAL_DELAY_S / 2
                self.world.schedule(time, self._connect, end.peer, self.start_count)
        self.step()

    def step(self):
        if self.world.now < self._blocked_until:
            self._wake_at(self._blocked_until)
        elif self.host:
            self.host.request_step(self)
        else:
            inbox, deadline = self.run_machine()
            self.busy_s = self.message_cpu_s * (len(inbox) + len(self.machine.outbox))
            self.pause(self.busy_s)
            self.finish_step(deadline)

    def run_machine(self):
        """Return the input that the machine has handled, and its next deadline."""
        world, machine, now = self.world, self.machine, self.world.now
        inbox, self._inbox = self._inbox, []
        for peer, message in inbox:
            if world.transcript:
                world.transcript.log_message(now - START_TIME, peer, self.node, message)
            if message is CONNECT:
                machine.handle_connect(peer, now)
            elif message is DISCONNECT:
                machine.handle_disconnect(peer, now)
            else:
                for observe in world.receive_observers.get(type(message), ()):
                    observe(peer, self.node, message)
                machine.handle_message(peer, message, now)
        return inbox, machine.advance(now)

    def finish_step(self, deadline):
        """Release the outbox. A subclass puts its disk's work first."""
        world, outbox = self.world, self.machine.outbox
        for peer, message in outbox:
            for observe in world.send_observers.get(type(message), ()):
                observe(self.node, peer, message)
            if (end := self.links.get(peer)) is None:
                continue
            if world.wire_observers:
                data = encode_message(message)
                for observe in world.wire_observers:
                    observe(self.node, peer, data)
                message = get_decoder(self.node.role, peer.role)(data[4:])
            world.transmit(end.other, message)
            probability = world.duplicate_probabilities.get(type(message))
            if probability and world.random.random() < probability:
                world.transmit(end.other, message)
        outbox.clear()
        if deadline < self._wake_time:
            self._wake_at(max(deadline, world.now + MIN_STEP_S))

    def _wake_at(self, time):
        if time < self._wake_time:
            self._wake_time = time
            self.world.schedule(time, self._wake, time)

    def _wake(self, time):
        if time == self._wake_time and self.machine is not None:
            self._wake_time = math.inf
            self.step()

    def _connect(self, peer, start_count):
        if self.machine is None or start_count != self.start_count:
            return
        world, listener = self.world, self.world.processes[peer]
        if listener.machine is None or world.is_stalled(self.node, peer):
            world.schedule(world.now + REDIAL_DELAY_S, self._connect, peer, start_count)
            return
        if stale := listener.links.get(self.node):
            listener.deliver(stale, DISCONNECT)
        near, far = LinkEnd(self, peer), LinkEnd(listener, self.node)
        near.other, far.other = far, near
        for end in (near, far):
            end.process.links[end.peer] = end
            end.process._inbox.append((end.peer, CONNECT))
            end.process._wake_at(world.now)
