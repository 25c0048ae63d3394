"""A gateway's child process, and the socket pair on which the two exchange pickled messages.

A child is executed afresh, since forking the gateway would stall the stream and copy its sockets.
"""

import asyncio
import logging
import os
import pickle
import signal
import socket
import subprocess
import sys
from collections.abc import Callable
from contextlib import suppress
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

WATCHDOG_INTERVAL_S = 1.0
MAX_STALLED_INTERVAL_COUNT = 8
"""A child that is awaited, but neither sends a message nor runs for this long, is killed."""

logger = logging.getLogger(__name__)


class ChildProcess:
    """Runs `serve(connection)`. Messages use the framing of `multiprocessing.connection`."""

    def __init__(self, serve: Callable[[Connection], None], *inherited_descriptors: int) -> None:
        self._socket, child_socket = socket.socketpair()
        self._writer: asyncio.StreamWriter | None = None
        self._is_awaited, self._stalled_count = False, 0
        program = (
            "from spectrum_watch.parent_death import exit_with_parent; "
            f"exit_with_parent({os.getpid()}); "
            f"from {__name__} import run_child; from {serve.__module__} import {serve.__name__}; "
            f"run_child({serve.__name__}, {child_socket.fileno()})"
        )
        with child_socket:
            self._process = subprocess.Popen(
                [sys.executable, "-P", "-c", program],
                stdin=subprocess.DEVNULL,
                stdout=subprocess.DEVNULL,
                pass_fds=[child_socket.fileno(), *inherited_descriptors],
                env=os.environ | {"OPENBLAS_NUM_THREADS": "1"},
            )
        self._watchdog = asyncio.create_task(self._kill_if_stalled())

    @property
    def is_running(self) -> bool:
        return self._process.poll() is None

    async def connect(self) -> None:
        self._reader, self._writer = await asyncio.open_connection(sock=self._socket)

    def send_message(self, message: object) -> None:
        assert self._writer is not None
        data = pickle.dumps(message)
        with suppress(RuntimeError):  # uvloop's error for a closed socket; the next read fails.
            self._writer.write(len(data).to_bytes(4) + data)

    async def receive_message(self) -> Any:
        """Raises `EOFError` or `ConnectionError` if the child has ended."""
        self._is_awaited, self._stalled_count = True, 0
        try:
            size = int.from_bytes(await self._reader.readexactly(4))
            return pickle.loads(await self._reader.readexactly(size))
        finally:
            self._is_awaited = False

    def request_progress(self) -> None:
        """Make the child send a message, if it can be awaited while it has no work."""

    async def _kill_if_stalled(self) -> None:
        """Intervals are counted instead of time, so a pause of the gateway itself kills nothing."""
        previous_count = 0
        while self._stalled_count < MAX_STALLED_INTERVAL_COUNT:
            await asyncio.sleep(WATCHDOG_INTERVAL_S)
            if not self.is_running:
                return
            if self._is_awaited:
                try:
                    is_runnable, wait_count = _read_activity(self._process.pid)
                except OSError:  # The gateway has no free descriptor.
                    continue
                has_run, previous_count = is_runnable or wait_count > previous_count, wait_count
                self._stalled_count = 0 if has_run else self._stalled_count + 1
                self.request_progress()
        logger.warning("killing child process %d, which has stalled", self._process.pid)
        self._reader.set_exception(ConnectionAbortedError())
        self._process.kill()

    def kill(self) -> None:
        self._watchdog.cancel()
        self._process.kill()
        (self._writer or self._socket).close()
        asyncio.get_running_loop().run_in_executor(None, self._process.wait)


def _read_activity(pid: int) -> tuple[bool, int]:
    """Return whether the process is runnable, and how often it has started to wait."""
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    fields = dict(line.split(":", 1) for line in lines)
    return fields["State"].strip().startswith("R"), int(fields["voluntary_ctxt_switches"])


def run_child(serve: Callable[[Connection], None], descriptor: int) -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    try:
        serve(Connection(descriptor))
    except (EOFError, ConnectionError):
        pass
    except Exception:
        logging.exception("%s failed", serve.__name__)
        sys.exit(1)
