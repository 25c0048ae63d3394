"""Which measurement precedes a frame, so that a repeated buffer can be detected. No I/O."""

from spectrum_watch.protocol.records import FRAME_LIMIT
from spectrum_watch.receiver.measurement_store import MeasurementStore


class RadioSequence:
    def __init__(self, store: MeasurementStore) -> None:
        self._store = store
        self.previous = store.find_preceding(FRAME_LIMIT)
        """The frame and values of the radio's last measurement, whether stored or refused."""
        self._highest_frame = self.previous[0]
        """No stored frame is higher. A resend leaves out the stored ones that were acknowledged."""

    def note_stored_frame(self, frame: int) -> None:
        self._highest_frame = max(self._highest_frame, frame)

    def find_preceding_values(self, frame: int) -> bytes:
        """A radio that repeats its buffer does so across gaps, refusals and restarts too."""
        previous_frame, values = self.previous
        if previous_frame == frame - 1 or self._highest_frame <= previous_frame < frame:
            return values
        stored_frame, stored_values = self._store.find_preceding(frame)
        is_after_step = previous_frame > frame and not stored_values  # The radio's clock went back.
        return values if stored_frame < previous_frame < frame or is_after_step else stored_values
