from collections import deque

from spectrum_watch.configuration import NodeId, Role
from spectrum_watch.replication.reader import RotatingReader

HOLDERS = [NodeId(Role.HOLDER, number) for number in range(4)]


def test_repeated_reads_do_not_saturate_a_slow_link():
    """All answers share one link, on which each takes 2 s."""
    reader, frame, transfers = RotatingReader(HOLDERS), 0, deque()
    for now in (step / 20 for step in range(2000)):
        if transfers and transfers[0][0] <= now:
            _, holder, read = transfers.popleft()
            reader.note_reply(holder, now, is_useful=read.frame == frame)
            frame += read.frame == frame
        if request := reader.create_request(frame, HOLDERS, now):
            transfers.append(((transfers[-1][0] if transfers else now) + 2, *request))
    assert frame >= 40


def test_read_moves_on_at_once_when_its_holder_disconnects():
    reader = RotatingReader(HOLDERS)
    holder, _ = reader.create_request(0, HOLDERS, 0)
    assert reader.create_request(0, HOLDERS, 0.01) is None
    assert reader.create_request(0, set(HOLDERS) - {holder}, 0.01)
