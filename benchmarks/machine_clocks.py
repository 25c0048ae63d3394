"""Aligns the clocks of a benchmark's machines over UDP, and tells them when the radios start."""

import ctypes
import math
import multiprocessing
import socket
import struct
import time
from contextlib import suppress

from spectrum_watch.cluster.nodes import SIMULATED_RADIO_NICENESS, raise_priority

PROBE_COUNT, PROBE_PERIOD_S, REPLY_TIMEOUT_S = 40, 0.05, 0.25
_PROBE, _REPLY = struct.Struct("!dI?"), struct.Struct("!ddd")
"""(Time sent, machine index, whether it is ready), and (time sent, reference time, start time)."""

Sample = tuple[float, float]
"""The local times at which a probe left and its reply arrived, minus the reference's between."""


def estimate_offset_s(samples: list[Sample]) -> float:
    """Return by how much the local clock is ahead, if each direction's least delay is equal."""
    return (max(sent for sent, _ in samples) + min(received for _, received in samples)) / 2


def slew_clock(delta_s: float) -> None:
    seconds, microseconds = divmod(round(1e6 * delta_s), 10**6)
    libc = ctypes.CDLL(None, use_errno=True)
    if libc.adjtime((ctypes.c_long * 2)(seconds, microseconds), None):
        raise OSError(ctypes.get_errno(), "adjtime failed")


class ClockLink:
    """Its state is shared with the child process that runs `serve_probes` or `follow_reference`."""

    def __init__(self, address: tuple[str, int], machine_count: int) -> None:
        self._address = address
        self.start_time = multiprocessing.RawValue("d", 0)
        """The Unix time at which the radios start, or 0 until the reference has chosen it."""
        self.offset_s = multiprocessing.RawValue("d", math.nan)
        """The latest estimate, before its correction."""
        self.are_ready = multiprocessing.RawArray("b", machine_count)

    def serve_probes(self) -> None:
        raise_priority(SIMULATED_RADIO_NICENESS)
        self.offset_s.value = 0
        with socket.socket(type=socket.SOCK_DGRAM) as listener:
            listener.bind(self._address)
            while True:
                data, sender = listener.recvfrom(64)
                with suppress(struct.error, IndexError, OSError):
                    sent_at, index, self.are_ready[index] = _PROBE.unpack(data)
                    reply = _REPLY.pack(sent_at, time.time(), self.start_time.value)
                    listener.sendto(reply, sender)

    def follow_reference(self, index: int, *, sets_clock: bool) -> None:
        """Step the clock once, before `offset_s` has a value, and slew it from then on."""
        raise_priority(SIMULATED_RADIO_NICENESS)
        while True:
            samples = self._collect_samples(index)
            if len(samples) < PROBE_COUNT // 2:
                continue
            offset_s = estimate_offset_s(samples)
            if sets_clock and math.isnan(self.offset_s.value):
                time.clock_settime(time.CLOCK_REALTIME, time.time() - offset_s)
            elif sets_clock:
                slew_clock(-offset_s / 2)  # The other half may be an error of the estimate.
            self.offset_s.value = offset_s

    def _collect_samples(self, index: int) -> list[Sample]:
        samples = []
        with socket.socket(type=socket.SOCK_DGRAM) as client:
            client.settimeout(REPLY_TIMEOUT_S)
            client.connect(self._address)
            for _ in range(PROBE_COUNT):
                time.sleep(PROBE_PERIOD_S)
                with suppress(OSError, struct.error):
                    client.send(_PROBE.pack(time.time(), index, self.are_ready[index]))
                    sent_at, reference_time, self.start_time.value = _REPLY.unpack(client.recv(64))
                    samples.append((sent_at - reference_time, time.time() - reference_time))
        return samples
