"""The signed settings in the administrator's cluster directory. Callers hold its lock."""

import time
from collections.abc import Iterable, Mapping
from typing import Any

import msgspec
from msgspec.structs import replace

from spectrum_watch.cluster.authority import load_setting_key
from spectrum_watch.configuration import Cluster
from spectrum_watch.durability import write_file
from spectrum_watch.errors import InputError
from spectrum_watch.protocol.servers import ServerLists
from spectrum_watch.protocol.setting_set import SettingSet, is_within_limit
from spectrum_watch.protocol.settings import (
    FILE_NAME,
    MAX_VALUE_BYTES,
    RECIPIENTS,
    SERVERS,
    TRUST,
    SignedSetting,
    Trust,
    Value,
)
from spectrum_watch.signatures import sign_text
from spectrum_watch.transport.settings import (
    encode_setting_file,
    is_authentic,
    read_setting_file,
)

MAX_DESCRIPTION_LENGTH = 1000


def read_setting_set(cluster: Cluster) -> SettingSet:
    return SettingSet(read_setting_file(cluster.directory / FILE_NAME), time.time())


def read_settings(cluster: Cluster) -> dict[str, SignedSetting]:
    """Return each setting's highest version."""
    return read_setting_set(cluster).latest


def read_setting(cluster: Cluster, name: str, value_type: type[Value]) -> Value | None:
    return read_setting_set(cluster).get_value(name, value_type)


def read_trust(cluster: Cluster) -> Trust:
    return read_setting_set(cluster).get_trust()


def sign_settings(
    cluster: Cluster, values: Mapping[str, object], description: str
) -> list[SignedSetting]:
    """Store and return the next versions of each setting in `values`, all or none."""
    settings, trust = read_setting_set(cluster), values.get(TRUST)
    trust = trust if isinstance(trust, Trust) else settings.get_trust()
    signed = []
    for name, value in values.items():
        parts = _limit_size(settings, name, value)
        for version, part in enumerate(parts, settings.get_version(name) + 1):
            signed.append(_sign_value(cluster, trust, name, version, part, description))
    _write_settings(cluster, [*settings, *signed])
    return signed


def sign_all_settings(cluster: Cluster, authorities: tuple[bytes, ...], description: str) -> None:
    """Trust only `authorities`, and sign every setting again, as the previous signer is retired."""
    settings, signed = read_setting_set(cluster), []
    trust = replace(settings.get_trust(), authorities=authorities)
    for name in RECIPIENTS:
        values = _list_values(settings, name) or [trust] * (name == TRUST)
        for version, value in enumerate(values, settings.get_version(name) + 1):
            value = replace(value, authorities=authorities) if name == TRUST else value
            signed.append(_sign_value(cluster, trust, name, version, value, description))
    _write_settings(cluster, signed)


def merge_settings(cluster: Cluster, reported: Iterable[SignedSetting]) -> list[SignedSetting]:
    """Adopt the settings in force, and sign a successor with whatever only the directory has.

    No revocation and no token is lost in either direction. Return the directory's versions whose
    servers or authorities conflict with those in force, and are discarded.
    """
    local, in_force, discarded = read_setting_set(cluster), SettingSet(), []
    for setting in reported:
        if is_authentic(cluster, setting, Trust()):
            in_force.add_setting(setting, time.time())
        elif setting.version >= local.get_version(setting.name):
            raise InputError(
                f"no trusted authority of this cluster signed the setting {setting.name}; "
                f"is {cluster.directory} the original?"
            )
    kept = list(in_force)
    for setting in local:
        is_conflicting = setting not in in_force and _is_conflicting(setting, in_force)
        if is_conflicting:
            discarded.append(setting)
        if setting.name != SERVERS or not is_conflicting:
            kept.append(setting)
    merged = SettingSet(kept, time.time())
    trust = merged.get_trust()
    if any(setting.name == TRUST for setting in discarded):
        trust = replace(trust, authorities=in_force.get_trust().authorities)
    signed = []
    for name in merged.latest:
        unpublished = [item for item in merged if item.name == name and item not in in_force]
        if _is_outdated(cluster, name, merged, in_force, trust):
            sources = [item for item in unpublished if item not in discarded]
            description = "; ".join(item.description for item in sources) or f"merge {name}"
            for version, value in enumerate(
                _list_values(merged, name), merged.get_version(name) + 1
            ):
                value = replace(value, authorities=trust.authorities) if name == TRUST else value
                signed.append(_sign_value(cluster, trust, name, version, value, description))
    if signed or list(merged) != list(local):
        _write_settings(cluster, [*merged, *signed])
    return discarded


def _is_conflicting(setting: SignedSetting, in_force: SettingSet) -> bool:
    """Return whether `setting` and `in_force` have each changed what cannot be merged."""
    version = in_force.get_version(setting.name)
    if setting.name == SERVERS and (current := in_force.get_value(SERVERS, ServerLists)):
        lists = setting.decode_value(ServerLists)
        if setting.version == version:
            return lists != current
        return not (lists.is_based_on(current) or current.is_based_on(lists))
    if setting.name == TRUST and setting.version >= version:
        own, other = setting.decode_value(Trust).authorities, in_force.get_trust().authorities
        return len(own) == len(other) > 1 and own[0] == other[0] and own != other
    return False


def _is_outdated(
    cluster: Cluster, name: str, merged: SettingSet, in_force: SettingSet, trust: Trust
) -> bool:
    """Return whether the log would refuse a version of `name`, or a node could miss a part."""
    versions, unix_time = [item for item in merged if item.name == name], time.time()
    if len(versions) > 1 and is_within_limit(merged.get_value(name, object)):
        return True
    if name == TRUST and trust != merged.get_trust():
        return True
    return any(
        not is_authentic(cluster, item, trust)
        or not (item in in_force or in_force.is_successor(item, unix_time))
        for item in versions
    )


def _list_values(settings: SettingSet, name: str) -> list[Any]:
    """Return the merged value of `name`, or each version's if one version cannot hold that."""
    if (value := settings.get_value(name, object)) is not None and is_within_limit(value):
        return [value]
    return settings.list_values(name)


def _limit_size(settings: SettingSet, name: str, value: Any) -> list[Any]:
    """Return `value`, or else parts with its changes. Nodes then keep the earlier versions too."""
    if name == SERVERS or is_within_limit(value):
        return [value]

    def get_entries(item: Any) -> dict[str, Any]:
        return dict(item.revoked_before if name == TRUST else item)

    def create_parts(entries: list[tuple[str, Any]]) -> list[Any]:
        part = replace(value, revoked_before=dict(entries)) if name == TRUST else dict(entries)
        if is_within_limit(part) or not (half := len(entries) // 2):
            return [part]
        return create_parts(entries[:half]) + create_parts(entries[half:])

    known = latest = {}
    if name in settings.latest:
        known = get_entries(settings.get_value(name, object))
        latest = get_entries(settings.list_values(name)[-1])
    changes = {key: item for key, item in get_entries(value).items() if known.get(key) != item}
    parts = create_parts(list((latest | changes).items()))
    return parts if len(parts) == 1 else create_parts(list(changes.items()))


def _sign_value(
    cluster: Cluster, trust: Trust, name: str, version: int, value: object, description: str
) -> SignedSetting:
    if len(data := msgspec.json.encode(value)) > MAX_VALUE_BYTES:
        raise InputError(f"the setting {name} has {len(data)} bytes, limit {MAX_VALUE_BYTES}")
    setting = SignedSetting(name, version, data.decode(), description[:MAX_DESCRIPTION_LENGTH])
    statement = setting.format_statement(cluster.configuration.cluster_id)
    return replace(setting, signature=sign_text(load_setting_key(cluster, trust), statement))


def _write_settings(cluster: Cluster, settings: Iterable[SignedSetting]) -> None:
    content = encode_setting_file(SettingSet(settings, time.time()))
    write_file(cluster.directory / FILE_NAME, content, private=True)
