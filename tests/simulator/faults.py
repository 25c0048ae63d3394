"""The seeded fault generator.

Each seed enables its own random subset of the faults (swarm testing). Besides arriving at random
times, faults are triggered by the first message of each step of an election or a recovery.
The only limits are those of the failure model: a minority of old or empty disks, one intact copy
of each block, and one wrong clock.
"""

from itertools import product

from spectrum_watch.configuration import Role
from spectrum_watch.protocol.fusion import Answer, Sums
from spectrum_watch.protocol.replication import Accepted, Append, Prepare, Promise, Synchronize
from spectrum_watch.simulation.links import CONGESTED
from tests.simulator.cluster import READER

COMMON_FAULTS = {
    "stall_links": 6,
    "isolate_node": 2,
    "split_cluster": 2,
    "orphan_records": 1,
    "cut_link": 1,
    "pause_node": 2,
    "restart_node": 3,
    "restart_holders": 1,
    "cut_all_power": 0.3,
    "lose_disk": 4,
    "corrupt_database": 2,
    "damage_block": 0.5,
    "fill_disk": 1,
    "step_clock": 0.5,
}
LOG_FAULTS = COMMON_FAULTS | {"toggle_eligibility": 2}
FULL_FAULTS = COMMON_FAULTS | {
    "restart_receivers": 3,
    "silence_radios": 1,
    "duplicate_messages": 2,
    "change_roster": 1,
    "isolate_receivers": 2,
    "throttle_node": 2,
    "slow_cpu": 1,
    "congest_links": 1,
}
TRIGGERS = {
    Prepare: ("stall_output", "delay_candidate"),
    Promise: ("lose_disk", "lose_disk", "corrupt_database", "restart_node"),
    Synchronize: ("stall_output",),
    Append: ("stall_output", "restart_soon"),
    Accepted: ("lose_disk", "restart_node", "isolate_node"),
}
"""Faults for the sender of a message, when it is the first of its type, epoch and nonce."""


class FaultInjector:
    def __init__(self, cluster):
        self._cluster = cluster
        self._world = world = cluster.world
        self._random = random = world.random
        self._is_active = False
        faults = FULL_FAULTS if cluster.settings.is_full else LOG_FAULTS
        share = random.choice((0.15, 0.4, 0.9))
        self._weights = {name: value for name, value in faults.items() if random.random() < share}
        self._weights |= {random.choice(list(faults)): 3}
        self._mean_gap_s = random.choice((0.04, 0.1, 0.4)) * (3 if cluster.settings.is_full else 1)
        self._max_duration_s = random.choice((0.3, 0.8, 2.0))
        self._max_downtime_s = random.choice((0.01, 0.1, self._max_duration_s))
        self._trigger_probabilities = {
            key: random.choice((0.2, 0.7)) if random.random() < share else 0 for key in TRIGGERS
        }
        self._leader = None
        self._holders = cluster.list_processes(Role.HOLDER)
        self._coordinators = cluster.list_processes(Role.COORDINATOR)
        self._receivers = cluster.list_processes(Role.RECEIVER)
        self._nodes = self._holders + self._coordinators
        if cluster.settings.is_full:
            self._nodes += cluster.list_processes(Role.AGGREGATOR, Role.SOLVER)
            self._nodes += self._receivers[:3]
        self._wrong_clock = random.choice(self._nodes + cluster.list_processes(Role.RADIO)[:2])
        self._lost_disks = set()
        """Holders that have not acknowledged a leader's log since they lost their disk."""
        self._block_victim = None
        self._triggered = set()
        self._access_links = dict(world.access_links)
        for message_type in TRIGGERS:
            world.send_observers[message_type].append(self._observe_message)

    def start(self):
        self._is_active = True
        self._inject_periodically()

    def stop(self):
        """End every fault except a wrong clock, which must be tolerated for good."""
        self._is_active = False
        self._world.log_event("faults stop")
        self._world.stalled_until.clear()
        self._world.duplicate_probabilities.clear()

    def _inject_periodically(self):
        if self._is_active:
            (name,) = self._random.choices(list(self._weights), list(self._weights.values()))
            self._inject(name, self._random.choice(self._nodes))
            time = self._world.now + self._random.expovariate(1 / self._mean_gap_s)
            self._world.schedule(time, self._inject_periodically)

    def _observe_message(self, sender, recipient, message):
        process, message_type = self._world.processes[sender], type(message)
        if message_type is Accepted and not process.store.is_corrupt:
            self._lost_disks.discard(sender)
        if message_type is Append:
            self._leader = process
        key = sender, message_type, message.epoch, getattr(message, "nonce", None)
        if key not in self._triggered:
            self._triggered.add(key)
            if self._random.random() < self._trigger_probabilities[message_type]:
                name = self._random.choice(TRIGGERS[message_type])
                if name in ("stall_output", "delay_candidate"):  # At once, to delay this message.
                    self._inject(name, process)
                else:
                    self._inject_later(0, name, process)

    def _inject(self, name, *arguments):
        if self._is_active:
            getattr(self, name)(*arguments)

    def _inject_later(self, delay_s, name, *arguments):
        self._world.schedule(self._world.now + delay_s, self._inject, name, *arguments)

    def _draw_duration_s(self):
        return self._random.uniform(0, self._max_duration_s)

    def _log_fault(self, text):
        self._world.log_event(f"FAULT {text}")

    def _choose_holder(self, process):
        return process if process in self._holders else self._random.choice(self._holders)

    def _choose_receivers(self):
        count = self._random.randint(1, 7 * len(self._receivers) // 10)
        return self._random.sample(self._receivers, count)

    def _restart(self, process, is_power_loss):
        if process.machine is not None:
            self._log_fault(f"{process.node} {'loses power' if is_power_loss else 'crashes'}")
            process.stop(is_power_loss=is_power_loss)
            downtime_s = self._random.uniform(0, self._max_downtime_s)
            self._world.schedule(self._world.now + downtime_s, process.start)

    def _set_temporarily(self, target, name, value):
        setattr(target, name, value)
        self._schedule_undo(setattr, target, name, not value)

    def _schedule_undo(self, function, *arguments):
        self._world.schedule(self._world.now + self._draw_duration_s(), function, *arguments)

    def _stall(self, sender, recipient, duration_s):
        self._log_fault(f"{sender} -> {recipient} stalls for {duration_s:.3f} s")
        self._world.stall(sender, recipient, duration_s)

    def _may_lose_disk(self, holder):
        lost = self._lost_disks | {holder.node}
        if 2 * len(lost) >= len(self._holders) or self._block_victim not in (None, holder):
            return False
        self._lost_disks = lost
        return True

    def stall_links(self, process):
        peers = list(process.links)
        for peer in self._random.sample(peers, min(len(peers), self._random.randint(1, 3))):
            pair = self._random.choice(((process.node, peer), (peer, process.node)))
            self._stall(*pair, self._draw_duration_s())

    def stall_output(self, process):
        count = self._random.randint(1, len(self._holders) // 2 + 1)
        for holder in self._random.sample(self._holders, count):
            self._stall(process.node, holder.node, self._draw_duration_s())

    def split_cluster(self, _):
        """Make two sides, each a majority with the one holder that changes sides and its disk."""
        random = self._random
        pivot, *holders = random.sample(self._holders, len(self._holders))
        coordinators = random.sample(self._coordinators, len(self._coordinators))
        coordinators.sort(key=lambda process: process is not self._leader)
        sides = holders[::2] + coordinators[:1], holders[1::2] + coordinators[1:]
        switch_s, remaining_s = random.uniform(0.1, 0.6), self._draw_duration_s()
        self.separate_nodes(*sides, switch_s + remaining_s)
        self.separate_nodes([pivot], sides[0], switch_s)
        self._inject_later(switch_s, "separate_nodes", [pivot], sides[1], remaining_s)
        name = random.choice(("lose_disk", "corrupt_database", "restart_node"))
        self._inject_later(switch_s - random.uniform(0, 0.05), name, pivot)

    def orphan_records(self, _):
        """Leave records on a minority only, and keep that minority out of the next term."""
        if (leader := self._leader) is None:
            return
        holders = self._random.sample(self._holders, len(self._holders))
        minority, majority = holders[: len(holders) // 2], holders[len(holders) // 2 :]
        first_s, second_s = self._draw_duration_s(), self._draw_duration_s()
        self.separate_nodes([leader], majority, first_s)
        self._inject_later(0.99 * first_s, "restart_node", leader)
        self._inject_later(0.99 * first_s, "separate_nodes", self._coordinators, minority, second_s)
        self._inject_later(first_s + 0.98 * second_s, "restart_node", leader)

    def delay_candidate(self, candidate):
        """Let one holder promise and lose its disk long before the rest of a majority promises."""
        random, world = self._random, self._world
        pivot, *holders = random.sample(self._holders, len(self._holders))
        late, unreachable = holders[::2], holders[1::2]
        delay_s = random.uniform(0.1, 0.6)
        self.separate_nodes([candidate], late, delay_s)
        self.separate_nodes([candidate], unreachable, 2 * delay_s)
        reply_s = 2 * (world.delay_s + world.jitter_s + pivot.sync_s)
        self._inject_later(reply_s, "separate_nodes", [candidate], [pivot], 2 * delay_s)
        self._inject_later(reply_s, "lose_disk", pivot)
        rivals = [process for process in self._coordinators if process is not candidate]
        self._inject_later(random.uniform(0, delay_s), "separate_nodes", rivals, late, delay_s)

    def separate_nodes(self, first_side, second_side, duration_s):
        for first, second in product(first_side, second_side):
            self._stall(first.node, second.node, duration_s)
            self._stall(second.node, first.node, duration_s)

    def isolate_node(self, process):
        duration_s, direction = self._draw_duration_s(), self._random.choice(("in", "out", "both"))
        for peer in process.links:
            if direction != "in":
                self._stall(process.node, peer, duration_s)
            if direction != "out":
                self._stall(peer, process.node, duration_s)

    def cut_link(self, process):
        if process.links:
            peer = self._random.choice(list(process.links))
            self._log_fault(f"the link between {process.node} and {peer} breaks")
            process.cut_link(peer, self._draw_duration_s())

    def pause_node(self, process):
        duration_s = self._draw_duration_s()
        self._log_fault(f"{process.node} pauses for {duration_s:.3f} s")
        process.pause(duration_s)

    def throttle_node(self, process):
        """Pause it for most of every 100 ms until the faults stop, as a busy host does."""
        pause_s = self._random.uniform(0.03, 0.09)
        self._log_fault(f"{process.node} pauses for {pause_s:.3f} s of every 0.1 s")
        self.pause_periodically(process, pause_s)

    def pause_periodically(self, process, pause_s):
        process.pause(pause_s)
        self._inject_later(0.1, "pause_periodically", process, pause_s)

    def slow_cpu(self, process):
        process.message_cpu_s = self._random.choice((0.0005, 0.002, 0.01))
        self._log_fault(f"{process.node} takes {process.message_cpu_s} s per message")
        self._schedule_undo(setattr, process, "message_cpu_s", self._cluster.settings.message_cpu_s)

    def congest_links(self, _):
        links = self._world.access_links
        for process in self._choose_receivers():
            self._log_fault(f"the access link of {process.node} is congested")
            links[process.node] = CONGESTED
            self._schedule_undo(links.update, {process.node: self._access_links[process.node]})

    def isolate_receivers(self, _):
        aggregators = self._cluster.list_processes(Role.AGGREGATOR)
        self.separate_nodes(self._choose_receivers(), aggregators, self._draw_duration_s())

    def restart_node(self, process):
        self._restart(process, self._random.random() < 0.5)

    def restart_soon(self, process):
        self._inject_later(self._random.uniform(0, 0.3), "restart_node", process)

    def restart_holders(self, _):
        for holder in self._holders:
            self.restart_node(holder)

    def restart_receivers(self, _):
        for receiver in self._choose_receivers():
            self.restart_node(receiver)

    def cut_all_power(self, _):
        for process in self._world.processes.values():
            if process.node.role is not Role.RADIO and process.node != READER:
                self._restart(process, is_power_loss=True)

    def lose_disk(self, process):
        holder = self._choose_holder(process)
        if self._may_lose_disk(holder):
            self.restart_node(holder)
            index = self._random.choice((0, self._random.randrange(len(holder.old_images))))
            self._log_fault(f"{holder.node} gets an {'old' if index else 'empty'} disk")
            holder.store.image = holder.old_images[index]

    def corrupt_database(self, process):
        holder = self._choose_holder(process)
        if self._may_lose_disk(holder):
            self._log_fault(f"the database of {holder.node} is corrupted")
            holder.store.is_corrupt = True

    def damage_block(self, process):
        holder = self._choose_holder(process)
        if holder.store.image.blocks and self._may_lose_disk(holder) and len(self._lost_disks) == 1:
            self._log_fault(f"a block of {holder.node} is damaged")
            self._block_victim = holder
            holder.store.damage_block(self._random)

    def fill_disk(self, process):
        if process not in self._receivers:
            process = self._choose_holder(process)
        self._log_fault(f"the disk of {process.node} fills")
        self._set_temporarily(getattr(process, "store", process), "is_full", True)

    def step_clock(self, _):
        self._wrong_clock.clock_step_s = step_s = self._random.choice((-3600, 0, 3600))
        self._log_fault(f"the clock of {self._wrong_clock.node} is off by {step_s} s")

    def toggle_eligibility(self, _):
        process = self._random.choice(self._coordinators)
        if process.machine is not None:
            self._log_fault(f"{process.node} reaches too few receivers")
            self._set_temporarily(process.machine.proposer, "eligible", False)

    def silence_radios(self, _):
        radios = self._cluster.list_processes(Role.RADIO)
        for process in self._random.sample(radios, self._random.randint(1, 6 * len(radios) // 10)):
            self._log_fault(f"{process.node} skips frames")
            self._set_temporarily(process.machine, "skips_frames", True)

    def duplicate_messages(self, _):
        message_type, probability = self._random.choice((Sums, Answer)), self._random.random() / 4
        self._log_fault(f"{probability:.0%} of {message_type.__name__} messages are duplicated")
        self._world.duplicate_probabilities[message_type] = probability

    def change_roster(self, _):
        self._log_fault("an operator changes the roster")
        reader = self._world.processes[READER].machine
        reader.submit_change([process.node for process in self._coordinators])
