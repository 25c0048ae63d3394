"""Lasting defects, each of which a seed combines with one passing fault.

A defect is a context. It yields the bitmap of the receivers on which no map can count meanwhile.
"""

import math
from contextlib import contextmanager
from itertools import product

from spectrum_watch.configuration import Role
from spectrum_watch.simulation.links import LinkClass
from tests.simulator import clients, outages
from tests.simulator.cluster import READER
from tests.simulator.faults import FaultInjector


def _choose_site(cluster):
    sites = zip(*map(cluster.list_processes, (Role.RADIO, Role.RECEIVER)), strict=True)
    return cluster.world.random.choice(list(sites))


@contextmanager
def _call_periodically(world, period_s, function):
    is_active = True

    def call_function():
        if is_active:
            function()
            world.schedule(world.now + period_s, call_function)

    call_function()
    yield
    is_active = False


@contextmanager
def delay_radio_clock(cluster):
    radio, _ = _choose_site(cluster)
    radio.clock_step_s = cluster.world.random.choice((-0.5, -3, -3600))
    yield 1 << radio.node.number
    radio.clock_step_s = 0


@contextmanager
def reconnect_radio_repeatedly(cluster):
    radio, receiver = _choose_site(cluster)
    radio.machine.skips_frames = True
    with _call_periodically(cluster.world, 0.3, lambda: radio.cut_link(receiver.node, 0)):
        yield 1 << radio.node.number
    radio.machine.skips_frames = False


@contextmanager
def repeat_radio_buffer(cluster):
    radio, _ = _choose_site(cluster)
    radio.machine.repeats_values = True
    yield 1 << radio.node.number
    radio.machine.repeats_values = False


@contextmanager
def slow_down_links(cluster):
    world, links = cluster.world, dict(cluster.world.access_links)
    nodes = world.random.sample(list(links), world.random.randint(1, 3))
    link = LinkClass("slow", world.random.choice((0.3, 0.7, 1.2)), 0, 0)
    world.access_links |= dict.fromkeys(nodes, link)
    yield 0
    world.access_links |= links


@contextmanager
def skip_frames_at_minimum_quorum(cluster):
    """40% of the receivers are cut off, and another one's radio skips some of its frames."""
    world, aggregators = cluster.world, cluster.list_processes(Role.AGGREGATOR)
    receivers, radio = cluster.list_processes(Role.RECEIVER), cluster.list_processes(Role.RADIO)[-1]
    absent, share = receivers[: 2 * len(receivers) // 5], world.random.choice((0.1, 0.5))
    FaultInjector(cluster).separate_nodes(absent, aggregators, math.inf)
    for receiver, aggregator in product(absent, aggregators):
        receiver.cut_link(aggregator.node, 0.1)

    def draw_skip():
        radio.machine.skips_frames = world.random.random() < share

    with _call_periodically(world, 0.03, draw_skip):
        yield (1 << len(absent)) - 1
    radio.machine.skips_frames = False
    world.stalled_until.clear()


@contextmanager
def change_roster_repeatedly(cluster):
    reader = cluster.world.processes[READER].machine
    coordinators = cluster.configuration.list_nodes(Role.COORDINATOR)
    with _call_periodically(cluster.world, 0.3, lambda: reader.submit_change(coordinators)):
        yield 0


@contextmanager
def change_matrix_repeatedly(cluster):
    """A rescaled matrix has another digest and the same score terms."""
    radio, receiver = _choose_site(cluster)
    band, world = cluster.configuration.band, cluster.world

    def restart_radio():
        ingest = receiver.machine.ingest
        if not radio.machine.skips_frames or ingest.newest_frame >= ingest.saved_end_frame:
            radio.machine.skips_frames = True  # A receiver refuses a new matrix until then.
            return
        scale = 2 ** world.random.randrange(3)
        radio.create_machine = lambda _: clients.Radio(
            band, cluster.workload, radio.node.number, radio.read_wall_clock, scale
        )
        radio.stop()
        radio.start()

    with _call_periodically(world, 0.7, restart_radio):
        yield 0
    radio.machine.skips_frames = False


DEFECTS = [
    delay_radio_clock,
    reconnect_radio_repeatedly,
    repeat_radio_buffer,
    slow_down_links,
    skip_frames_at_minimum_quorum,
    change_roster_repeatedly,
    change_matrix_repeatedly,
]
FAULTS = [outages.pause_holders, outages.cut_off_receivers, outages.restart_servers]
COMBINATIONS = list(product(FAULTS, DEFECTS))
"""A seed runs number `seed % len(COMBINATIONS)`."""
