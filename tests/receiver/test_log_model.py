"""The store and its group commit, compared with a dictionary under disk faults and restarts."""

from collections import Counter
from random import Random

import pytest
from msgspec.structs import replace

from spectrum_watch.protocol.frame_set import FrameSet
from spectrum_watch.protocol.ingest import Acknowledgement, RefusalReason
from spectrum_watch.protocol.records import FRAME_LIMIT
from spectrum_watch.receiver import slot_allocator
from spectrum_watch.receiver.commit import GroupCommit
from spectrum_watch.receiver.data_files import (
    ANALYSIS_FILE,
    GENERATION_FILES,
    LOG_FILE,
    MANIFEST_FILE,
)
from spectrum_watch.receiver.measurement_store import MeasurementStore
from tests.peers import BAND, generate_matrix
from tests.receiver.ingest_driver import CONFIGURATION

MEASUREMENT_BYTES = 4 * BAND.projection_count
SLOT_BYTES = 12 + MEASUREMENT_BYTES
SPARE_SLOT_COUNT = 8
MATRICES = [generate_matrix(seed).tobytes() for seed in range(3)]


class LogModel:
    """A measurement is a tuple of its values, its validity and its matrix's digest."""

    def __init__(self, seed, capacity):
        self.random, self.capacity = Random(seed), capacity
        self.files, self.closed, self.matrix = {}, FrameSet(), MATRICES[0]
        self.peak_count, self.has_refused = 0, False
        self.stored = {}
        """What the store must return for each open frame that it has not refused."""
        self.allowed = {}
        """What a start may find for each open frame. None stands for no measurement."""
        self.restart()

    def restart(self):
        self.unanswered, self.writes = set(), []
        self.store = MeasurementStore(BAND, self.files, "owner", is_owner_verified=True)
        self.store.select_matrix(self.matrix)
        configuration = replace(CONFIGURATION, measurement_log_frames=self.capacity)
        self.commit = GroupCommit(
            configuration,
            self.store,
            self.handle_acknowledgement,
            self.handle_refusal,
            Counter(),
        )
        found = {frame: self.find_measurement(frame) for frame in self.allowed}
        assert all(found[frame] in allowed for frame, allowed in self.allowed.items())
        self.stored = {frame: item for frame, item in found.items() if item}
        self.peak_count = max(self.peak_count, self.store.written_count)
        for frame in self.random.sample(sorted(self.stored), len(self.stored) // 2):
            self.unanswered.add(frame)
            self.commit.accept_resend(
                self.store.find_measurement(frame, valid_only=False)[0], frame
            )

    def find_measurement(self, frame):
        if not (found := self.store.find_measurement(frame, valid_only=False)):
            return None
        is_valid = self.store.find_measurement(frame, valid_only=True) == found
        return found[1], is_valid, found[0].digest

    def handle_acknowledgement(self, message: Acknowledgement):
        for frame in message.frames:
            self.unanswered.remove(frame)
            if frame in self.stored:
                self.allowed[frame] = {self.stored[frame]}

    def handle_refusal(self, frame, reason):
        self.unanswered.remove(frame)
        self.has_refused |= reason is RefusalReason.LOG_FULL
        if frame in self.stored and not self.find_measurement(frame):
            assert None in self.allowed[frame]
            del self.stored[frame]

    def send_frames(self, frames):
        """A stored frame is replaced."""
        current = self.store.current
        for frame in (frame for frame in frames if frame not in self.closed):
            values, is_valid = self.random.randbytes(MEASUREMENT_BYTES), self.random.random() < 0.9
            if frame in self.stored:
                self.commit.accept_replacement(frame, values, is_valid=is_valid)
            else:
                current.unwritten[frame] = values
                current.valid |= {frame: values} if is_valid else {}
            self.stored[frame] = values, is_valid, current.digest
            self.allowed.setdefault(frame, {None}).add(self.stored[frame])
            self.unanswered.add(frame)

    def close_frames(self, frames):
        for frame in frames:
            self.closed.add_range(frame, frame + 1)
            self.stored.pop(frame, None)
            self.allowed.pop(frame, None)

    def start_commit(self):
        self.has_refused = False
        self.writes = self.store.discard_frames(self.closed, self.closed, True)
        self.writes += self.commit.prepare_writes(self.closed, FrameSet())
        # `test_matrix_analysis.py` and `test_absent_frames.py` damage these.
        optional = ANALYSIS_FILE, MANIFEST_FILE
        self.writes = [item for item in self.writes if not item.file_name.startswith(optional)]
        batch_count = sum(len(item.writing) for item in self.store.generations)
        self.peak_count = max(self.peak_count, self.store.written_count + batch_count)
        assert not self.has_refused or self.store.written_count + batch_count >= self.capacity

    def apply_writes(self, *, is_torn):
        """In the file that a fault hits, any subset of the writes' bytes may reach the disk."""
        names = list(dict.fromkeys(write.file_name for write in self.writes))
        torn_index = self.random.randint(0, len(names)) if is_torn else len(names)
        for name, offset, data in self.writes:
            index = names.index(name)
            if index > torn_index or (index == torn_index and self.random.random() < 0.3):
                continue
            start, end = 0, len(data)
            if index == torn_index and data and self.random.random() < 0.5:
                start, end = sorted(self.random.sample(range(len(data) + 1), 2))
            content = self.files.setdefault(name, b"")
            if data:
                content = content.ljust(offset + start, b"\0")
                content = content[: offset + start] + data[start:end] + content[offset + end :]
            self.files[name] = content if data else content[:offset]

    def finish_commit(self, *, is_written):
        self.apply_writes(is_torn=not is_written)
        if is_written:
            self.store.confirm_deletions(self.writes)
        self.commit.finish_writes(self.random.choice([0, FRAME_LIMIT]), is_written=is_written)
        self.writes = []

    def run_commit(self):
        self.start_commit()
        self.finish_commit(is_written=True)

    def check_store(self, frames):
        assert {frame: self.find_measurement(frame) for frame in self.stored} == self.stored
        found = {frame: item for frame in frames if (item := self.find_measurement(frame))}
        assert all(frame in self.stored or frame in self.closed for frame in found)
        counts = len(found), sum(is_valid for _, is_valid, _ in found.values())
        assert self.store.count_frames(frames.start, frames.stop) == counts
        span = range(min(found), max(found) + 1) if found else range(0)
        assert self.store.find_span(frames.start, frames.stop) == span
        max_slot_count = max(self.capacity + SPARE_SLOT_COUNT, self.peak_count + 1)
        for names in GENERATION_FILES:
            assert len(self.files.get(names.log, b"")) <= max_slot_count * SLOT_BYTES


@pytest.mark.parametrize("seed", range(60))
def test_log_equals_a_dictionary_model(seed, monkeypatch):
    monkeypatch.setattr(slot_allocator, "SPARE_SLOT_COUNT", SPARE_SLOT_COUNT)
    model = LogModel(seed, capacity=(20, 100, 400)[seed % 3])
    random = model.random
    for step in range(150):
        start, stride = 4 * step + random.randrange(60), random.choice([1, 1, 1, 2, 7, 256])
        frames = range(start, start + stride * random.choice([1, 5, 30]), stride)
        match random.choice(["send"] * 4 + ["commit"] * 6 + ["close", "close", "fault", "matrix"]):
            case "send":
                model.send_frames(frames)
            case "close":
                model.close_frames(random.choice([frames, sorted(model.stored)[:: stride % 5]]))
            case "matrix" if seed % 2:
                model.matrix = random.choice(MATRICES)
                model.store.select_matrix(model.matrix)
            case "fault":
                model.apply_writes(is_torn=True)
                model.restart()
            case _ if model.writes:
                model.finish_commit(is_written=random.random() < 0.75)
            case _:
                model.start_commit()
        model.check_store(range(start - random.randrange(60), start + random.randrange(60)))

    # Whatever the history has left behind, the whole capacity is available.
    model.apply_writes(is_torn=True)
    model.restart()
    model.close_frames(sorted(model.stored)[model.capacity // 2 :])
    model.run_commit()
    frames = range(10**6, 10**6 + 256 * (model.capacity - len(model.stored) + 1), 256)
    model.send_frames(frames)
    model.run_commit()
    assert model.unanswered == {frames[-1]}


@pytest.mark.parametrize("open_period", [2, 20, 256])
def test_commit_is_one_write_while_scattered_frames_stay_open(open_period):
    model = LogModel(0, capacity=400_000)
    model.send_frames(range(2000))
    model.run_commit()
    for start in range(2000, 4000, 50):
        model.close_frames(frame for frame in range(start) if frame % open_period)
        model.send_frames(range(start, start + 50))
        model.start_commit()
        assert [len(data) for _, _, data in model.writes if data] == [50 * SLOT_BYTES]
        model.finish_commit(is_written=True)


def test_superseded_measurement_does_not_return_if_its_replacement_is_damaged():
    model = LogModel(0, capacity=10)
    for _ in range(2):
        model.send_frames([5])
        model.run_commit()
    model.run_commit()
    model.files[LOG_FILE] = model.files[LOG_FILE].replace(
        model.stored[5][0], bytes(MEASUREMENT_BYTES)
    )
    model.allowed[5] = {None}
    model.restart()
    assert model.find_measurement(5) is None


@pytest.mark.parametrize("replacement_count", [1, 2, 3])
@pytest.mark.parametrize("has_new_matrix", [False, True])
def test_start_finds_an_acknowledged_replacement_in_any_slot(replacement_count, has_new_matrix):
    model = LogModel(0, capacity=10)
    for index in range(1 + replacement_count):
        model.store.select_matrix(MATRICES[index % 2 * has_new_matrix])
        model.send_frames([5])
        model.run_commit()
    expected = model.stored[5]
    model.restart()
    assert model.find_measurement(5) == expected


def test_refused_measurement_of_a_failed_write_never_hides_an_acknowledged_one():
    model = LogModel(0, capacity=10)
    model.send_frames([4, 5])
    model.start_commit()
    model.apply_writes(is_torn=False)
    model.commit.finish_writes(FRAME_LIMIT, is_written=False)
    assert model.stored == {}
    model.send_frames([5])
    model.run_commit()
    expected = model.stored[5]
    model.restart()
    assert model.find_measurement(5) == expected
