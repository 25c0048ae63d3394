"""All-to-all exchange in place of the tree, which lost.
See journal/decisions/fusion/alternatives.md.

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

from msgspec import msgpack
from threadpoolctl import threadpool_limits

from experiments.streams import FRAME_PERIOD_S, create_parser, summarize_maps
from spectrum_watch.recovery.compilation import compile_fusion_kernels
from spectrum_watch.recovery.iteration import Iteration
from spectrum_watch.recovery.occupancy import Occupancy
from spectrum_watch.recovery.planner import Policy, plan_first_query, plan_query
from spectrum_watch.recovery.pursuit import LocalPursuit, is_valid_measurement
from spectrum_watch.recovery.query import Query
from spectrum_watch.recovery.reference import Reference
from spectrum_watch.recovery.sums import sum_payloads
from spectrum_watch.recovery.verifier import verify_frame
from spectrum_watch.simulation.scenarios import RadioArray, Scenario

MAX_OPEN_FRAME_COUNT = 32
"""Keeps a message within the socket buffers, because every receiver sends before it reads."""
MAX_BACKLOG_FRAME_COUNT = 200  # An overloaded run ends here.

_HEADER = struct.Struct("<Id")  # Payload size, sender's time.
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

    def exchange_answers(self, payload: bytes) -> tuple[float, list[bytes]]:
        """Return the latest sender's time, on which all receivers agree, and every answer."""
        latest = time.monotonic()
        message = _HEADER.pack(len(payload), latest) + payload
        for connection in self._sockets:
            connection.sendall(message)
        self.message_count += len(self._sockets)
        self.byte_count += len(self._sockets) * len(message)
        answers = [payload]
        for reader in self._readers:
            size, sent_at = _HEADER.unpack(reader.read(_HEADER.size))
            answers.append(reader.read(size))
            if sent_at > latest:
                latest = sent_at
        return latest, answers


def run_receiver(receiver_id: int, scenario: Scenario, frame_count: int) -> Outcome:
    radios = RadioArray(scenario, [receiver_id])
    measurements = [radios.generate_measurements(frame).tobytes() for frame in range(frame_count)]
    pursuit, mesh = LocalPursuit(radios.matrices[0]), Mesh(receiver_id)
    gc.freeze()
    started_at = mesh.exchange_answers(b"")[0] + 0.5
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
    open_frames: dict[int, tuple[Query, list[Iteration]]] = {}
    shape, policy = pursuit.shape, Policy(len(_listeners), is_round_trip_costly=False)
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
            open_frames[frame] = plan_first_query(shape, recent, policy), []
        own_answers = {
            frame: pursuit.answer_query(query.encoded, measurements[frame])
            for frame, (query, _) in open_frames.items()
            if is_valid_measurement(measurements[frame])
        }
        now, payloads = mesh.exchange_answers(msgpack.encode(own_answers))
        answers = list(map(msgpack.decode, payloads))
        for frame, (query, iterations) in list(open_frames.items()):
            group = {
                index: answer[frame] for index, answer in enumerate(answers) if frame in answer
            }
            iterations.append(Iteration(query, sum_payloads(shape, query.encoded, group)[0]))
            result = verify_frame(shape, iterations)
            if result is None:
                open_frames[frame] = plan_query(shape, iterations, policy), iterations
            else:
                del open_frames[frame]
                solved[frame] = result, len(iterations)
                recent = [*recent[-7:], result]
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
    compile_fusion_kernels()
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
