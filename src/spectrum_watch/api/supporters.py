"""The rule by which a listed channel rests on one receiver."""

from spectrum_watch.protocol.records import MapRecord

MAX_SINGLE_SUPPORTER_COUNT = 2
"""One receiver's score term passes the threshold only with the others' noise, which adds up to one
effective supporter. Such a channel is an emitter beside that receiver, or a spur of its radio."""


def rests_on_one_receiver(supporter_count: int) -> bool:
    """A `supporter_count` of 0 is unknown."""
    return 0 < supporter_count <= MAX_SINGLE_SUPPORTER_COUNT


def list_single_receiver_channels(record: MapRecord) -> list[int]:
    counts = record.supporter_counts
    if not counts or min(counts) > MAX_SINGLE_SUPPORTER_COUNT:
        return []
    pairs = zip(record.channels, counts, strict=True)
    return [channel for channel, count in pairs if count <= MAX_SINGLE_SUPPORTER_COUNT]
