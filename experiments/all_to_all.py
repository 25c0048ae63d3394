"""All-to-all exchange in place of the tree, which lost. See journal/alternatives.md.

    python -m experiments.all_to_all [SCENARIO] [--receivers N]

Every receiver is a process with a TCP connection to every other. In each round it sends its answers
for all open frames to all peers, sums what it receives, and runs the fusion rule itself. The rule
is deterministic, so all receivers agree. Latency ends at the solved map in receiver 0: there is no
ingest, log or subscriber, and rounds are barriers, so one slow receiver delays all.
"""

import gc
import json
import multiprocessing
import socket
import struct
import time
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field

from threadpoolctl import threadpool_limits

from experiments.streams import FRAME_PERIOD_S, create_parser, summarize_maps
from spectrum_watch.recovery.compilation import compile_kernels
from spectrum_watch.recovery.fusion import Fusion, Occupancy, choose_hint, start_fusion
from spectrum_watch.recovery.pursuit import LocalPursuit, is_valid_measurement
from spectrum_watch.recovery.query import encode_queries
from spectrum_watch.recovery.reference import Reference
from spectrum_watch.recovery.sums import sum_answers
from spectrum_watch.simulation.scenarios import RadioArray, Scenario

MAX_OPEN_FRAME_COUNT = 32
"""Keeps a message within the socket buffers, because every receiver sends before it reads."""
MAX_BACKLOG_FRAME_COUNT = 200  # An overloaded run ends here.

_HEADER = struct.Struct("<IdQ")  # Payload size, sender's time, selection.
_listeners: list[socket.socket] = []


@dataclass
class Outcome:
    maps: list[tuple[tuple[int, ...], int, float]] = field(default_factory=list)
    message_count: int = 0
    byte_count: int = 0
    cpu_s: float = 0
    elapsed_s: float = 0


class Mesh:
    def __init__(self, receiver_id: int) -> None:
        listener = _listeners[receiver_id]
        self._sockets = [
            socket.create_connection(s.getsockname()) for s in _listeners[:receiver_id]
        ]
        self._sockets[:0] = [listener.accept()[0] for _ in _listeners[receiver_id + 1 :]]
        for connection in self._sockets:
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._readers = [connection.makefile("rb") for connection in reversed(self._sockets)]
        self.message_count = self.byte_count = 0

    def exchange_answers(
        self, selection: int, payload: bytes
    ) -> tuple[float, list[tuple[int, int, bytes]]]:
        """Return the latest sender's time, on which all receivers agree, and every answer."""
        latest = time.monotonic()
        message = _HEADER.pack(len(payload), latest, selection) + payload
        for connection in self._sockets:
            connection.sendall(message)
        self.message_count += len(self._sockets)
        self.byte_count += len(self._sockets) * len(message)
        answers = [(0, selection, payload)]
        for index, reader in enumerate(self._readers, 1):
            size, sent_at, selection = _HEADER.unpack(reader.read(_HEADER.size))
            answers.append((index, selection, reader.read(size)))
            if sent_at > latest:
                latest = sent_at
        return latest, answers


def run_receiver(receiver_id: int, scenario: Scenario, frame_count: int) -> Outcome:
    radios = RadioArray(scenario, [receiver_id])
    measurements = [radios.generate_measurements(frame).tobytes() for frame in range(frame_count)]
    pursuit, mesh = LocalPursuit(radios.matrices[0]), Mesh(receiver_id)
    gc.freeze()
    started_at = mesh.exchange_answers(0, b"")[0] + 0.5
    cpu_before_s = time.process_time()
    outcome = Outcome(solve_stream(pursuit, mesh, measurements, started_at))
    outcome.cpu_s = time.process_time() - cpu_before_s
    outcome.elapsed_s = time.monotonic() - started_at
    outcome.message_count, outcome.byte_count = mesh.message_count, mesh.byte_count
    return outcome


def solve_stream(
    pursuit: LocalPursuit, mesh: Mesh, measurements: Sequence[bytes], started_at: float
) -> list[tuple[tuple[int, ...], int, float]]:
    """Return (channels, iteration count, latency in ms) in order. Frame 0 ends at `started_at`."""
    maps, recent, now = [], [], 0.0
    open_frames: dict[int, Fusion] = {}
    solved: dict[int, tuple[Occupancy, int]] = {}
    while len(maps) < len(measurements):
        next_frame = len(maps) + len(solved) + len(open_frames)
        ended_count = min(int((now - started_at) / FRAME_PERIOD_S) + 1, len(measurements))
        if ended_count - len(maps) > MAX_BACKLOG_FRAME_COUNT and maps:
            break
        if not open_frames and ended_count <= next_frame:
            time.sleep(max(started_at + next_frame * FRAME_PERIOD_S - time.monotonic(), 0))
            ended_count = next_frame + 1
        for frame in range(next_frame, ended_count)[: MAX_OPEN_FRAME_COUNT - len(open_frames)]:
            open_frames[frame] = start_fusion(pursuit.shape, choose_hint(recent))
        queries = encode_queries([fusion.query for fusion in open_frames.values()])
        rows = [measurements[frame] for frame in open_frames]
        valid = {index: row for index, row in enumerate(rows) if is_valid_measurement(row)}
        selection = sum(1 << index for index in valid)
        payload = pursuit.answer(queries, selection, b"".join(valid.values()))
        now, answers = mesh.exchange_answers(selection, payload)
        sums, _ = sum_answers(pursuit.shape, queries, answers)
        for index, (frame, fusion) in enumerate(list(open_frames.items())):
            result = fusion.evaluate(sums[index])
            if isinstance(result, Fusion):
                open_frames[frame] = result
            else:
                del open_frames[frame]
                solved[frame] = result, fusion.iteration
                recent = [*recent[-1:], result]
        while len(maps) in solved:
            occupancy, iteration_count = solved.pop(len(maps))
            latency_ms = 1000 * (time.monotonic() - started_at - len(maps) * FRAME_PERIOD_S)
            maps.append((occupancy.channels, iteration_count, latency_ms))
    return maps


def main() -> None:
    options = create_parser(__doc__, receiver_count=128).parse_args()
    count, scenario = options.receivers, Scenario(options.scenario, options.seed)
    frame_count = round(options.duration / FRAME_PERIOD_S)
    threadpool_limits(1)
    compile_kernels()
    radios = RadioArray(scenario, range(count))
    radios.generate_measurements(0)  # Compiles before the fork.
    _listeners.extend(socket.create_server(("127.0.0.1", 0), backlog=count) for _ in range(count))
    # No task ends before all have started, so each has a process of its own.
    with ProcessPoolExecutor(count, multiprocessing.get_context("fork")) as pool:
        futures = [pool.submit(run_receiver, i, scenario, frame_count) for i in range(count)]
        first, *others = outcomes = [future.result() for future in futures]
    for other in others:
        assert [item[:2] for item in other.maps] == [item[:2] for item in first.maps]
    byte_count = sum(outcome.byte_count for outcome in outcomes)
    result = summarize_maps(radios, Reference(radios.matrices), first.maps, options.sample) | {
        "messages_per_second": round(count * first.message_count / first.elapsed_s),
        "uplink_bytes_per_frame": round(byte_count / count / len(first.maps)),
        "cores": round(sum(outcome.cpu_s for outcome in outcomes) / first.elapsed_s, 1),
    }
    print(json.dumps(result))


if __name__ == "__main__":
    main()
