"""Real gateway processes in front of mock holders and a mock coordinator that share one log."""

import socket
import ssl
import subprocess
import sys
import threading
import time
import weakref
from bisect import bisect_right

import httpx
import msgspec

from spectrum_watch.cluster.certificates import issue_certificates
from spectrum_watch.configuration import (
    Band,
    Cluster,
    Configuration,
    Endpoint,
    NodeId,
    ReceiverSite,
    Role,
)
from spectrum_watch.gateway.history.changes import decode_attachment
from spectrum_watch.protocol.control import (
    Change,
    ChangeResult,
    CoordinatorStatus,
    ProcessCounters,
    RosterAction,
)
from spectrum_watch.protocol.cuts import NO_CUT, find_cut
from spectrum_watch.protocol.machine import StateMachine
from spectrum_watch.protocol.reads import (
    EndQuery,
    EndReport,
    HolderStatus,
    Read,
    Segment,
    Subscribe,
)
from spectrum_watch.protocol.records import (
    Exclusion,
    MapRecord,
    Method,
    Status,
    compute_genesis_hash,
    encode_record,
    extend_hash,
)
from spectrum_watch.transport.server import Server

DISCARDED_FRAME_COUNT = 1200
FIRST_FRAME = 179_938_080_017
RECEIVER_COUNT = 40
BAND = Band(start_hz=100e6, width_hz=64e6, channel_count=64, projection_count=16)
READ_TOKEN, ADMIN_TOKEN = "read-token-0123456789abc", "admin-token-0123456789abc"
GATEWAY_PROGRAM = """
import sys, pathlib
from spectrum_watch.cluster.nodes import load_role
from spectrum_watch.configuration import Cluster, NodeId, Role
run_gateway = load_role(Role.GATEWAY)
run_gateway(Cluster.load(pathlib.Path(sys.argv[1])), NodeId(Role.GATEWAY, int(sys.argv[2])))
"""


def create_configuration(ports=range(1, 7), band=BAND, first_frame=FIRST_FRAME, tls=False):
    endpoints = [Endpoint("127.0.0.1", port) for port in ports]
    return Configuration(
        cluster_id="test",
        first_frame=first_frame,
        band=band,
        tls=tls,
        coordinators=tuple(endpoints[:1]),
        holders=tuple(endpoints[1:4]),
        gateways=tuple(endpoints[4:]),
        aggregators=(Endpoint("127.0.0.2", 1),),
        receivers=tuple(
            ReceiverSite("127.0.0.3", 1 + number, region="north" if number < 10 else "south")
            for number in range(RECEIVER_COUNT)
        ),
    )


def wait_until(condition, timeout_s=30):
    deadline = time.monotonic() + timeout_s
    while not (result := condition()):
        assert time.monotonic() < deadline, "condition timed out"
        time.sleep(0.02)
    return result


def create_record(
    frame, channels=(), status=Status.OK, frame_count=1, offline_count=0, covariance_score=None
):
    """An `offline_count` over 5 leaves the region "north" uncovered.

    With a `covariance_score`, it is a covariance map whose channels all have that score.
    """
    if covariance_score:
        record = create_record(frame, channels, Status.SATURATED, 1, offline_count)
        return msgspec.structs.replace(
            record,
            method=Method.COVARIANCE,
            score_tenths=(10 * covariance_score,) * len(record.channels),
            detection_limit_tenths_db=45,
        )
    if status is Status.INSUFFICIENT:
        channels, offline_count = (), 30
    channels = tuple(sorted(channels))
    return MapRecord(
        frame,
        frame_count,
        status,
        ((offline_count, RECEIVER_COUNT - 1),),
        ((Exclusion.OFFLINE, ((0, offline_count - 1),)),) if offline_count else (),
        channels,
        tuple(100 + channel for channel in channels),
        tuple(20 for _ in channels),
        iterations=3,
    )


class MemoryLog:
    def __init__(self, configuration, block_size=100):
        self.configuration = configuration
        self.block_size = block_size
        self.records, self.encoded = [], []
        self.hashes = [compute_genesis_hash(configuration)]
        self.end_frame, self.cut = configuration.first_frame, NO_CUT

    def append(
        self,
        channels=(),
        status=Status.OK,
        frame_count=1,
        attachments=(),
        offline_count=0,
        **fields,
    ):
        record = create_record(self.end_frame, channels, status, frame_count, offline_count)
        fields["attachments"] = tuple(attachments)
        return self.append_record(msgspec.structs.replace(record, **fields))

    def append_record(self, record):
        self.encoded.append(encode_record(record))
        self.hashes.append(extend_hash(self.hashes[-1], self.encoded[-1]))
        self.end_frame = record.end_frame
        self.records.append(record)
        self.cut = max(self.cut, find_cut(self.encoded[-1:]))
        return record

    def get_segment(self, first_index, end_index, request_id=0):
        return Segment(request_id, self.hashes[first_index], self.encoded[first_index:end_index])

    def read_segment(self, frame, request_id=0):
        assert self.configuration.first_frame <= frame < self.end_frame
        index = bisect_right(self.records, frame, key=lambda record: record.frame) - 1
        index -= index % self.block_size
        return self.get_segment(index, index + self.block_size, request_id)


class MockPeer(StateMachine):
    def __init__(self, log, role):
        super().__init__()
        self.log, self.role = log, role
        self.peers, self.sent_counts, self.changes = set(), {}, []
        self.status_time = 0
        self.is_frozen = self.is_recovering = self.saves_sites = False
        self.has_leader = True

    def handle_connect(self, peer, now):
        self.peers.add(peer)
        self.status_time = 0

    def handle_disconnect(self, peer, now):
        self.peers.discard(peer)
        self.sent_counts.pop(peer, None)

    def handle_message(self, peer, message, now):
        match message:
            case Subscribe():
                self.sent_counts[peer] = max(len(self.log.records) - 1, 0)
            case Read():
                self.send(peer, self.log.read_segment(message.frame, message.request_id))
            case EndQuery() if not self.is_recovering:
                self.send(peer, EndReport(message.sent_at, self.log.end_frame, self.has_leader))
            case Change() if (
                not self.saves_sites and decode_attachment(message.attachment).site_seed
            ):
                self.send(peer, ChangeResult(message.request_id, 0))
            case Change(action=RosterAction.DISCARD) if (
                message.max_frame_count or 0
            ) < DISCARDED_FRAME_COUNT:
                self.send(peer, ChangeResult(message.request_id, None, "no", DISCARDED_FRAME_COUNT))
            case Change():
                self.changes.append(message)
                record = self.log.append(attachments=[message.attachment])
                self.send(peer, ChangeResult(message.request_id, record.frame))

    def advance(self, now):
        count = len(self.log.records)
        for peer, sent_count in self.sent_counts.items():
            if sent_count < count and not self.is_recovering:
                self.send(peer, self.log.get_segment(sent_count, count))
                self.sent_counts[peer] = count
        if now >= self.status_time:
            self.status_time = now + 0.25
            status = HolderStatus(
                self.is_recovering,
                self.log.end_frame,
                1000,
                10**9,
                None,
                {"commits": 7, "completed_scrubs": 1},
                unix_time=time.time(),
                cut=self.log.cut,
            )
            if self.role is Role.COORDINATOR:
                problems, counters = {3: "disk full"}, {"coordinator_elections": 1}
                status = CoordinatorStatus(
                    True,
                    [0],
                    ((0, 38),),
                    ((5, 5),),
                    problems,
                    counters,
                    slow_aggregators=[0],
                    solvers=[0, 1, 2],
                    round_trips_ms={5: 20, 6: 140, 7: 30},
                    late_shares={6: 0.25, 7: 0.05},
                    fleet_counters={"receiver-3": ProcessCounters(1, {"refusals": 2})},
                )
            for peer in self.peers:
                self.send(peer, status)
        return now + 1


class MockCluster:
    """Append to `log` to save a map. Set `is_frozen` on one of `holders` to stop it."""

    def __init__(self, directory, **options):
        sockets = [socket.socket() for _ in range(6)]
        for item in sockets:  # They admit a listener, but keep the kernel from reassigning a port.
            item.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            item.bind(("127.0.0.1", 0))
            weakref.finalize(self, item.close)
        configuration = create_configuration([item.getsockname()[1] for item in sockets], **options)
        (directory / "cluster.toml").write_bytes(msgspec.toml.encode(configuration))
        self.cluster = Cluster.load(directory)
        self._context = True
        if configuration.tls:
            issue_certificates(self.cluster, [])
            self._context = ssl.create_default_context(cafile=self.cluster.authority_path)
        (directory / "tokens").mkdir()
        for access, token in ("read", READ_TOKEN), ("admin", ADMIN_TOKEN):
            self.cluster.get_token_path(access).write_text(f"# revoked\n{token}  # note\n")
        self.urls = self.cluster.get_api_urls()
        self.log = MemoryLog(configuration)
        self.gateways = {}
        self._servers = [
            Server(self.cluster, node, MockPeer(self.log, node.role), listen=True)
            for node in configuration.list_nodes(Role.COORDINATOR, Role.HOLDER)
        ]
        self.coordinator, *self.holders = (server.machine for server in self._servers)
        self._stopped = threading.Event()
        self._thread = threading.Thread(target=self._serve_peers)
        self._thread.start()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for process in self.gateways.values():
            process.kill()
            process.wait()
        self._stopped.set()
        self._thread.join()

    def start_gateways(self, *numbers):
        for number in numbers:
            directory = self.cluster.get_data_directory(NodeId(Role.GATEWAY, number))
            directory.mkdir(parents=True, exist_ok=True)
            arguments = [str(self.cluster.directory), str(number)]
            command = [sys.executable, "-c", GATEWAY_PROGRAM, *arguments]
            self.gateways[number] = subprocess.Popen(command)
        for number in numbers:
            wait_until(lambda number=number: self._is_ready(number))

    def _is_ready(self, number):
        assert self.gateways[number].poll() is None
        try:
            url = f"{self.urls[number]}/v1/status"
            headers = {"authorization": f"Bearer {READ_TOKEN}"}
            status = httpx.get(url, headers=headers, trust_env=False, verify=self._context).json()
        except httpx.TransportError:
            return False
        return status["serving"] and status["active_coordinator"] == 0

    def _serve_peers(self):
        while not self._stopped.wait(0.001):
            for server in self._servers:
                if not server.machine.is_frozen:
                    server.step()
