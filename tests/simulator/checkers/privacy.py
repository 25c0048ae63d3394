"""Promise 6: raw measurements and projection matrices never leave their receiver."""

from functools import cache

from spectrum_watch.configuration import Role
from tests.simulator.world import ViolationError

WINDOW_BYTES = 8


@cache
def get_private_windows(workload, receiver_id):
    """Return every pair of adjacent values in the matrix, its transpose and the measurements."""
    matrices, measurements = workload.matrices, workload.measurements
    arrays = matrices[receiver_id], matrices[receiver_id].T, measurements[:, receiver_id]
    data = b"".join(array.tobytes() for array in arrays)
    return {data[offset : offset + WINDOW_BYTES] for offset in range(0, len(data) - 4, 4)}


def check_privacy(workload, sender, recipient, data):
    if sender.role is Role.RECEIVER:
        windows = (data[offset : offset + WINDOW_BYTES] for offset in range(len(data)))
        if not get_private_windows(workload, sender.number).isdisjoint(windows):
            raise ViolationError(f"promise 6: {sender} sent raw values to {recipient}")
