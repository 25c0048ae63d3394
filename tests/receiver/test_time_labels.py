"""Random clock steps, suspensions, restarts, reboots and outages of one receiver and its radio."""

import itertools
from random import Random

import pytest

from spectrum_watch.protocol.ingest import Acknowledgement, RefusalReason
from tests.peers import BAND
from tests.receiver.ingest_driver import IngestDriver, create_measurement

PERIOD_S = BAND.frame_period_ms / 1000
LEADS_S = (0.6, 2.0, 5.0, 3600.0)
SUSPENSIONS_S = (1.1, 3.3, 7.0)
"""No sum of them equals a lead. That coincidence, with a correction, cannot be detected."""
ORDINARY_FAULTS = ("run", "toggle_cluster", "restart", "stall_radio")
ALL_FAULTS = (*ORDINARY_FAULTS, "reboot", "suspend", "step_clock", "correct_clock", "silence_radio")


class Site:
    """A radio that resends what had no answer, and the truth about each of its measurements."""

    def __init__(self, seed):
        self.random, self.driver = Random(seed), IngestDriver(is_time_known=False)
        self.driver.is_recheck_answered = False
        self.lead_s, self.is_cluster_up = 0.0, self.random.random() < 0.5
        self.early_values, self.correct_values, self.acknowledged = set(), set(), {}
        self._unanswered, self._unsent = {}, []
        self._numbers, self._boot_id = itertools.count(), "first"

    def run(self, duration_s=None, is_radio_silent=False):
        driver = self.driver
        for index in range(round((duration_s or self.random.uniform(0.3, 3)) / PERIOD_S)):
            driver.now += PERIOD_S
            if self.is_cluster_up:
                driver.observe_cluster(delay_s=0.002)
                if driver.ingest.clock.is_probe_due(driver.now):
                    driver.ingest.clock.record_probe(driver.now)
                    driver.complete_probe()
            if not is_radio_silent:
                self._measure_frame(driver.get_time())
                self._send_backlog()
            if index % 25 == 24:
                self._take_replies(driver.commit())

    def toggle_cluster(self):
        self.is_cluster_up = not self.is_cluster_up

    def step_clock(self):
        self.lead_s = self.random.choice(LEADS_S)
        self.driver.wall_clock_error_s = self.random.choice((0, self.lead_s, -self.lead_s))

    def correct_clock(self):
        self.lead_s = 0.0

    def silence_radio(self):
        self.run(is_radio_silent=True)

    def stall_radio(self):
        self._buffer_frames(duration_s := self.random.uniform(0.05, 1))
        self.run(duration_s, is_radio_silent=True)

    def suspend(self):
        duration_s = self.random.choice(SUSPENSIONS_S)
        if self.random.random() < 0.5:
            self._buffer_frames(duration_s)
        self.driver.suspended_s += duration_s
        if self.random.random() < 0.5:
            self.driver.ingest.start_link()
            self._unsent = list(self._unanswered.values())

    def restart(self):
        self._buffer_frames(duration_s := self.random.uniform(0.1, 2))
        self.driver.now += duration_s
        self.driver.apply_writes(self.driver.start_commit()[: self.random.randrange(3)])
        self.driver.restart(self._boot_id)
        self._unsent = list(self._unanswered.values())

    def reboot(self):
        self._boot_id = f"boot {next(self._numbers)}"
        self.restart()
        self.driver.suspended_s, self.driver.now = self.driver.suspended_s + self.driver.now, 0.0

    def list_usable_values(self, *, accepts_unproven):
        find = self.driver.ingest.find_measurement
        return {found[1] for key in self.acknowledged if (found := find(key, accepts_unproven))}

    def _buffer_frames(self, duration_s):
        for index in range(round(duration_s / PERIOD_S)):
            self._measure_frame(self.driver.get_time() + (index + 1) * PERIOD_S)

    def _measure_frame(self, time):
        frame = BAND.get_frame(time + self.lead_s - PERIOD_S / 2)
        if frame not in self._unanswered:
            measurement = create_measurement(frame, next(self._numbers))
            self._unanswered[frame] = measurement
            self._unsent.append(measurement)
            if not self.lead_s:
                self.correct_values.add(measurement.values)

    def _send_backlog(self):
        batch, self._unsent = self._unsent[:50], self._unsent[50:]
        for item in batch:
            # A wrong label that arrives after its frame cannot be told from a delayed measurement.
            is_early = BAND.get_start_time(item.frame) > self.driver.get_time() + 0.3
            (self.early_values.add if is_early else self.early_values.discard)(item.values)
        self._take_replies(self.driver.send_messages(*batch))

    def _take_replies(self, replies):
        for reply in replies:
            if type(reply) is Acknowledgement:
                for frame in self._unanswered.keys() & reply.frames:
                    self.acknowledged[frame] = self._unanswered.pop(frame).values
            elif item := self._unanswered.pop(reply.frame, None):
                is_correct = item.values in self.correct_values
                assert not (is_correct and reply.reason is RefusalReason.FUTURE_FRAME)


def inject_faults(site, names):
    site.run()
    for name in site.random.choices(names, k=10):
        getattr(site, name)()
        if name != "correct_clock":
            site.run()
        yield
    site.is_cluster_up, site.lead_s = True, 0.0
    site.run(3)
    yield


@pytest.mark.parametrize("seed", range(60))
def test_no_early_measurement_is_proven_and_no_correct_one_is_lost(seed):
    site = Site(seed)
    for _ in inject_faults(site, ALL_FAULTS):
        assert not site.list_usable_values(accepts_unproven=False) & site.early_values
    correct = site.correct_values.intersection(site.acknowledged.values())
    assert len(correct - site.list_usable_values(accepts_unproven=True)) == 0


@pytest.mark.parametrize("seed", range(30))
def test_ordinary_faults_leave_no_measurement_unproven(seed):
    site = Site(seed)
    if seed % 2:
        site.is_cluster_up = True
        site.run()
        site.toggle_cluster()
        site.reboot()
    list(inject_faults(site, ORDINARY_FAULTS))
    acknowledged = set(site.acknowledged.values())
    assert len(acknowledged - site.list_usable_values(accepts_unproven=False)) == 0
    assert len(acknowledged) > 300
