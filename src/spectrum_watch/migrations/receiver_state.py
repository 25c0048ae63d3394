"""Converts a receiver's state file from format version 2.

That version marked the runs of `disputed` frames as early only until the radio's clock was seen
again. They are unproven. Its other fields keep their meaning, or are no longer read.
"""

from typing import Any

import msgspec

from spectrum_watch.protocol.frame_set import FrameSet
from spectrum_watch.receiver.data_files import FORMAT_VERSION, Files, Write
from spectrum_watch.receiver.state_file import STATE_FILES, create_state_write, read_state_body


def convert_disputed_runs(files: Files) -> list[Write]:
    """Return the write of the next state, if the newest one has any."""
    bodies = filter(None, (read_state_body(files, name) for name in STATE_FILES))
    states: list[dict[str, Any]] = [msgspec.json.decode(body) for body in bodies]
    state = max(states, key=lambda item: item["sequence"], default={})
    if not (disputed := FrameSet(state.pop("disputed", ()))).range_count:
        return []
    state["runs"] = [run[:2] if run[0] in disputed else run for run in state["runs"]]
    state |= {"format_version": FORMAT_VERSION, "sequence": state["sequence"] + 1}
    return [create_state_write(state["sequence"], msgspec.json.encode(state))]
