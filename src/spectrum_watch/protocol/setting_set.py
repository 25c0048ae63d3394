"""Merges the versions of the signed settings, so that none undoes a revocation. No I/O.

Two directories can sign different successors of one version. A set therefore keeps each setting's
highest version, and every other one that the merged value needs. Normally there is no other.
See journal/decisions/operations/accumulating-revocations.md.
"""

from collections.abc import Iterable, Iterator, Sequence
from functools import reduce
from typing import Any, NamedTuple

import msgspec

from spectrum_watch.configuration import NodeId
from spectrum_watch.errors import InputError
from spectrum_watch.protocol.servers import ServerLists
from spectrum_watch.protocol.settings import (
    MAX_VALUE_BYTES,
    RECIPIENTS,
    SERVERS,
    TOKENS,
    TRUST,
    SettingUpdate,
    SignedSetting,
    TokenTable,
    Trust,
    Value,
)

_VALUE_TYPES: dict[str, Any] = {SERVERS: ServerLists, TOKENS: TokenTable, TRUST: Trust}


class _Entry(NamedTuple):
    version: int
    digest: bytes
    setting: SignedSetting
    value: Any


def is_within_limit(value: object) -> bool:
    """Return whether one version can hold `value`."""
    return len(msgspec.json.encode(value)) <= MAX_VALUE_BYTES


class SettingSet:
    """The caller verifies signatures. `unix_time` only decides which tokens have expired."""

    def __init__(self, settings: Iterable[SignedSetting] = (), unix_time: float = 0) -> None:
        self.latest: dict[str, SignedSetting] = {}
        """Each setting's highest version."""
        self.by_digest: dict[bytes, SignedSetting] = {}
        """Every kept version, in the order of sending. A change replaces this dictionary."""
        self._entries: dict[str, list[_Entry]] = {name: [] for name in RECIPIENTS}
        self._values: dict[str, Any] = {}
        for setting in settings:
            self.add_setting(setting, unix_time)

    def __iter__(self) -> Iterator[SignedSetting]:
        return iter(self.by_digest.values())

    def __contains__(self, setting: SignedSetting) -> bool:
        return any(entry.setting == setting for entry in self._entries.get(setting.name, ()))

    def get_version(self, name: str) -> int:
        return self.latest[name].version if name in self.latest else 0

    def get_value(self, name: str, value_type: type[Value]) -> Value | None:
        """Return the merged value of all versions."""
        value: Value | None = self._values.get(name)
        return value

    def list_values(self, name: str) -> list[Any]:
        """Return the value of each kept version, in ascending order."""
        return [entry.value for entry in self._entries[name]]

    def get_trust(self) -> Trust:
        return self.get_value(TRUST, Trust) or Trust()

    def add_setting(self, setting: SignedSetting, unix_time: float) -> bool:
        """Return whether `setting` is new and kept. Raise `InputError` if it is malformed."""
        if setting in self:
            return False
        name, value = setting.name, _decode_value(setting)
        added = _Entry(setting.version, setting.compute_digest(), setting, value)
        entries = sorted([*self._entries[name], added])
        expected = _merge_unexpired(name, entries, unix_time)
        for entry in entries[:-1]:
            others = [other for other in entries if other is not entry]
            if _merge_unexpired(name, others, unix_time) == expected:
                entries = others
        if added not in entries:
            return False
        self._entries[name], self.latest[name] = entries, entries[-1].setting
        self._values[name] = _merge_values(name, [entry.value for entry in entries])
        self.by_digest = {
            entry.digest: entry.setting for kept in self._entries.values() for entry in kept
        }
        return True

    def is_successor(self, setting: SignedSetting, unix_time: float) -> bool:
        """Return whether `setting` has a higher version, and builds on the merged value."""
        name, value = setting.name, _decode_value(setting)
        if setting.version <= self.get_version(name):
            return False
        if (current := self._values.get(name)) is None:
            return True
        if name == SERVERS:
            return bool(value.is_based_on(current))
        merged = _merge_values(name, [current, value])
        if name == TRUST:
            has_authorities = merged.authorities == value.authorities
            return has_authorities and (merged == value or not is_within_limit(merged))
        return not is_within_limit(merged) or all(
            value.get(digest) == entry
            for digest, entry in merged.items()
            if entry.is_revoked and not entry.is_expired(unix_time)
        )


def _decode_value(setting: SignedSetting) -> Any:
    if setting.name not in _VALUE_TYPES:
        raise InputError(f"unknown setting {setting.name!r}; expected {', '.join(_VALUE_TYPES)}")
    return setting.decode_value(_VALUE_TYPES[setting.name])


def _merge_unexpired(name: str, entries: Sequence[_Entry], unix_time: float) -> object:
    """An expired token needs no entry. A revoked one does, since a token file may list it."""
    value = _merge_values(name, [entry.value for entry in entries])
    if name != TOKENS:
        return value
    return {key: item for key, item in value.items() if item.is_revoked or item.is_valid(unix_time)}


def _merge_values(name: str, values: Sequence[Any]) -> Any:
    """`values` are in ascending order of their versions."""
    if name == SERVERS:
        return reduce(ServerLists.merge_older, reversed(values))
    return _merge_trusts(values) if name == TRUST else reduce(_merge_tokens, values)


def _merge_tokens(older: TokenTable, newer: TokenTable) -> TokenTable:
    return older | newer | {digest: entry for digest, entry in older.items() if entry.is_revoked}


def _merge_trusts(trusts: Sequence[Trust]) -> Trust:
    """A rotation only advances: from authority A to A and B, and then to B."""
    revoked_before: dict[str, int] = {}
    for trust in trusts:
        for name, time in trust.revoked_before.items():
            revoked_before[name] = max(time, revoked_before.get(name, 0))
    stages = [trust.authorities for trust in reversed(trusts)]
    signers = {stage[:1] for stage in stages}
    retired = {stage[:1] for stage in stages if len(stage) > 1 and stage[1:] in signers}
    current = [stage for stage in stages if stage and stage[:1] not in retired]
    current = [stage for stage in current if stage[0] == current[0][0]]  # The latest signer's.
    return Trust(revoked_before, max(current, key=len, default=stages[0]))


class SettingExchange:
    """Tracks which versions each peer has, so that one crosses a link at most once."""

    def __init__(self, settings: SettingSet) -> None:
        self._settings = settings
        self._peer_digests: dict[NodeId, set[bytes]] = {}

    def add_peer(self, peer: NodeId, digests: Iterable[bytes]) -> None:
        self._peer_digests[peer] = set(digests)

    def remove_peer(self, peer: NodeId) -> None:
        del self._peer_digests[peer]

    def record_receipt(self, peer: NodeId, setting: SignedSetting) -> None:
        self._peer_digests[peer].intersection_update(self._settings.by_digest)
        self._peer_digests[peer].add(setting.compute_digest())

    def take_updates(self, peer: NodeId) -> list[SettingUpdate]:
        """Return the versions that `peer` lacks and may have, and count them as sent."""
        digests, updates = self._peer_digests[peer], []
        for digest, setting in self._settings.by_digest.items():
            if digest not in digests and peer.role in RECIPIENTS[setting.name]:
                digests.add(digest)
                updates.append(SettingUpdate(setting))
        return updates
