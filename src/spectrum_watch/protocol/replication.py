"""Messages that replicate the map log."""

from spectrum_watch.protocol.framing import Message


class Prepare(Message, frozen=True, tag=30):
    pass


CoordinatorToHolder = Prepare
HolderToCoordinator = Prepare
HolderToHolder = Prepare
