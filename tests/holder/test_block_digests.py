from itertools import accumulate, pairwise
from random import Random

from spectrum_watch.holder import block_digests
from spectrum_watch.holder.block_digests import BlockDigests
from spectrum_watch.protocol.replication import Position

FIRST_FRAME = 1_000_003


def test_each_group_matches_only_its_own_blocks_while_the_groups_merge(monkeypatch):
    monkeypatch.setattr(block_digests, "GROUP_COUNT", 8)
    random, digests, blocks = Random(0), BlockDigests(FIRST_FRAME), []
    frames = accumulate(random.choices([1, 16, 16, 700], k=60), initial=FIRST_FRAME)
    for block in pairwise(Position(frame, random.randbytes(32)) for frame in frames):
        digests.add_block(*block)
        blocks.append(block)
        for start, end in blocks:
            group = digests.get_group_frames(start.frame)
            ends = {last for first, last in blocks if first.frame in group}
            forged = Position(end.frame, bytes(32))
            assert digests.match_group(start.frame, ends)
            assert not digests.match_group(start.frame, ends | {forged})
            assert not digests.match_group(start.frame, ends ^ {end, forged})


def test_only_a_block_that_continues_the_chain_is_added():
    first, second, third = (Position(FIRST_FRAME + n, bytes([n]) * 32) for n in range(3))
    digests = BlockDigests(FIRST_FRAME)
    digests.add_block(second, third)
    assert digests.end is None
    for start, end in (first, second), (first, second), (Position(second.frame, b""), third):
        digests.add_block(start, end)
    assert digests.end == second
    assert digests.match_group(first.frame, {second})
