"""Ports for test clusters. Parallel workers that each searched for free ports would collide."""

import socket

BLOCK_SIZE = 64
PORT_RANGE = range(2048, 10_000 - BLOCK_SIZE, BLOCK_SIZE)
"""Below the range from which the product chooses."""

_locks = {}


def reserve_ports():
    """Return the first of `BLOCK_SIZE` free ports that no other test process will be given."""
    for first in (*_locks, *PORT_RANGE):
        try:
            if first not in _locks:
                _locks[first] = _lock_block(first)
            for port in range(first, first + BLOCK_SIZE):
                socket.create_server(("127.0.0.1", port)).close()
        except OSError:
            continue
        return first
    raise AssertionError(f"no free block of ports in {PORT_RANGE}")


def _lock_block(first):
    """The kernel releases a name in the abstract socket namespace when its process exits."""
    lock = socket.socket(socket.AF_UNIX)
    try:
        lock.bind(f"\0spectrum-watch-test-ports-{first}")
    except OSError:
        lock.close()
        raise
    return lock
