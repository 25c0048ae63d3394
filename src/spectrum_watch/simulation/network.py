"""Emulated access links for a cluster on one Linux machine.

The servers share one network namespace, and each group of receivers has another. A forwarder
process joins them through two TUN devices, and delays or drops IP packets. So the kernel's own TCP
retransmits and reduces its window. The namespaces have no names, and end with their processes.
"""

import ctypes
import fcntl
import itertools
import os
import socket
import struct
from collections.abc import Sequence
from contextlib import ExitStack
from dataclasses import replace
from ipaddress import IPv4Address
from pathlib import Path
from typing import Self

from spectrum_watch.cluster.processes import stop_children
from spectrum_watch.cluster.provisioning import Layout
from spectrum_watch.errors import InputError
from spectrum_watch.simulation.forwarder import Route, start_forwarder
from spectrum_watch.simulation.links import LOOPBACK, LinkClass

SERVER_ADDRESS = IPv4Address("10.99.0.1")
RECEIVERS_PER_GROUP = 50
"""A forwarder for more uses less CPU in all, but waits longer for a core and so adds delay."""
DEVICE_QUEUE_LENGTH = 10_000

_CLONE_NEWUSER, _CLONE_NEWNET = 0x10000000, 0x40000000
_TUNSETIFF, _IFF_TUN, _IFF_NO_PI, _IFF_UP = 0x400454CA, 0x1, 0x1000, 0x1
_SIOCSIFFLAGS, _SIOCSIFADDR, _SIOCSIFDSTADDR, _SIOCSIFTXQLEN = 0x8914, 0x8916, 0x8918, 0x8943

_libc = ctypes.CDLL(None, use_errno=True)


class Network:
    """A context manager. With emulated `links`, it moves the caller to the servers' namespace.

    Enter it before any thread starts and any node is forked.
    """

    def __init__(self, links: Sequence[LinkClass]) -> None:
        self.links = links
        self.is_emulated = LOOPBACK not in links
        self.forwarder_pids: list[int] = []
        self.groups = self.group_receivers(range(len(links)))
        """The receiver ids that share a namespace."""
        self._namespaces: dict[int | None, int] = {}

    def __enter__(self) -> Self:
        with ExitStack() as self._stack:
            self._stack.callback(stop_children, self.forwarder_pids, 1)
            try:
                if self.is_emulated:
                    self._create_links()
            except OSError as error:
                raise InputError(
                    f"cannot emulate links: {error}. That needs /dev/net/tun, and root or "
                    "unprivileged user namespaces; `--links loopback` needs neither"
                ) from None
            self._stack = self._stack.pop_all()
        return self

    def __exit__(self, *_: object) -> None:
        self._stack.close()

    def group_receivers(self, receiver_ids: Sequence[int]) -> list[list[int]]:
        """Divide `receiver_ids` into groups of one link class, each for one process of radios."""
        groups = []
        for link in sorted(set(self.links)):
            ids = [number for number in receiver_ids if self.links[number] == link]
            starts = range(0, len(ids), RECEIVERS_PER_GROUP)
            groups += [ids[start : start + RECEIVERS_PER_GROUP] for start in starts]
        return groups

    def assign_hosts(self, layout: Layout) -> Layout:
        """Return `layout` with the servers at this network's address."""
        if not self.is_emulated:
            return layout
        if not layout.tls:
            raise InputError("only `--links loopback` runs without TLS")
        return replace(layout, hosts=[str(SERVER_ADDRESS)], receiver_hosts=layout.hosts)

    def enter_namespace(self, receiver_id: int | None) -> None:
        """Create this thread's later sockets at a receiver's site, or with None at the servers."""
        if self.is_emulated:
            _check_result(_libc.setns(self._namespaces[receiver_id], _CLONE_NEWNET))

    def _create_links(self) -> None:
        if os.geteuid():
            _create_user_namespace()
        self._create_namespace([None])
        for index, group in enumerate(self.groups):
            site_address = SERVER_ADDRESS + 1 + index
            with ExitStack() as stack:
                devices = [_create_device(stack, f"site{index}", SERVER_ADDRESS, site_address)]
                self._create_namespace(group)
                devices.append(_create_device(stack, "uplink", site_address, SERVER_ADDRESS))
                self.enter_namespace(None)
                link = self.links[group[0]]
                routes = [Route(*pair, link) for pair in itertools.permutations(devices, 2)]
                self.forwarder_pids.append(start_forwarder(routes))

    def _create_namespace(self, members: Sequence[int | None]) -> None:
        _check_result(_libc.unshare(_CLONE_NEWNET))
        descriptor = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        self._stack.callback(os.close, descriptor)
        self._namespaces |= dict.fromkeys(members, descriptor)
        _configure_device("lo", _SIOCSIFFLAGS, struct.pack("H", _IFF_UP))


def _check_result(result: int) -> None:
    if result:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def _create_user_namespace() -> None:
    user, group = os.geteuid(), os.getegid()
    _check_result(_libc.unshare(_CLONE_NEWUSER))
    settings = {"setgroups": "deny", "uid_map": f"{user} {user} 1", "gid_map": f"{group} {group} 1"}
    for name, value in settings.items():
        Path("/proc/self", name).write_text(value)


def _encode_request(name: str, value: bytes) -> bytes:
    """Return a `struct ifreq`."""
    return struct.pack("16s24s", name.encode(), value)


def _configure_device(name: str, request: int, value: bytes) -> None:
    with socket.socket() as control:
        fcntl.ioctl(control, request, _encode_request(name, value))


def _create_device(stack: ExitStack, name: str, local: IPv4Address, peer: IPv4Address) -> int:
    device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    stack.callback(os.close, device)
    fcntl.ioctl(device, _TUNSETIFF, _encode_request(name, struct.pack("H", _IFF_TUN | _IFF_NO_PI)))
    for request, address in ((_SIOCSIFADDR, local), (_SIOCSIFDSTADDR, peer)):
        _configure_device(name, request, struct.pack("HH4s", socket.AF_INET, 0, address.packed))
    _configure_device(name, _SIOCSIFTXQLEN, struct.pack("i", DEVICE_QUEUE_LENGTH))
    _configure_device(name, _SIOCSIFFLAGS, struct.pack("H", _IFF_UP))
    return device
