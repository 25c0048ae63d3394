"""The signed settings in the administrator's cluster directory. Callers hold its lock."""

from collections.abc import Iterable, Mapping

import msgspec
from msgspec.structs import replace

from spectrum_watch.cluster.authority import load_setting_key
from spectrum_watch.configuration import Cluster
from spectrum_watch.durability import write_file
from spectrum_watch.errors import InputError
from spectrum_watch.protocol.settings import (
    FILE_NAME,
    MAX_VALUE_BYTES,
    TRUST,
    SignedSetting,
    Trust,
    Value,
)
from spectrum_watch.signatures import sign_text
from spectrum_watch.transport.settings import (
    encode_setting_file,
    read_setting_file,
    verify_setting,
)

MAX_DESCRIPTION_LENGTH = 1000


def read_settings(cluster: Cluster) -> dict[str, SignedSetting]:
    return read_setting_file(cluster.directory / FILE_NAME)


def read_setting(cluster: Cluster, name: str, value_type: type[Value]) -> Value | None:
    setting = read_settings(cluster).get(name)
    return setting.decode_value(value_type) if setting else None


def read_trust(cluster: Cluster) -> Trust:
    return read_setting(cluster, TRUST, Trust) or Trust()


def sign_settings(
    cluster: Cluster, values: Mapping[str, object], description: str
) -> list[SignedSetting]:
    """Store and return the next version of each setting in `values`, all or none."""
    settings, signed = read_settings(cluster), []
    trust = values.get(TRUST)
    key = load_setting_key(cluster, trust if isinstance(trust, Trust) else read_trust(cluster))
    for name, value in values.items():
        if len(data := msgspec.json.encode(value)) > MAX_VALUE_BYTES:
            raise InputError(f"the setting {name} has {len(data)} bytes, limit {MAX_VALUE_BYTES}")
        version = settings[name].version + 1 if name in settings else 1
        setting = SignedSetting(name, version, data.decode(), description[:MAX_DESCRIPTION_LENGTH])
        signature = sign_text(key, setting.format_statement(cluster.configuration.cluster_id))
        settings[name] = replace(setting, signature=signature)
        signed.append(settings[name])
    _write_settings(cluster, settings.values())
    return signed


def sign_all_settings(cluster: Cluster, authorities: tuple[bytes, ...], description: str) -> None:
    """Trust only `authorities`, and sign every setting again, as the previous signer is retired."""
    values: dict[str, object] = {
        name: msgspec.Raw(setting.value.encode())
        for name, setting in read_settings(cluster).items()
    }
    values[TRUST] = replace(read_trust(cluster), authorities=authorities)
    sign_settings(cluster, values, description)


def merge_settings(cluster: Cluster, in_force: Iterable[SignedSetting]) -> None:
    """Adopt the settings `in_force` that the directory lacks, as after its restore from a backup.

    No revocation is lost in either direction: where the two differ, a new version has both.
    """
    for remote in in_force:
        settings, trust = read_settings(cluster), read_trust(cluster)
        if (local := settings.get(remote.name)) == remote:
            continue
        is_adopted = local is None or remote.version >= local.version
        try:
            verify_setting(cluster, remote, trust if is_adopted else Trust())
        except InputError as error:
            if is_adopted:
                raise InputError(f"{error}; is {cluster.directory} the original?") from None
            continue
        if is_adopted:
            _write_settings(cluster, (settings | {remote.name: remote}).values())
        if remote.name == TRUST:
            _merge_revocations(cluster, trust if is_adopted else remote.decode_value(Trust))


def _merge_revocations(cluster: Cluster, other: Trust) -> None:
    trust = read_trust(cluster)
    missing = {
        name: time
        for name, time in other.revoked_before.items()
        if time > trust.revoked_before.get(name, 0)
    }
    if missing:
        trust = replace(trust, revoked_before=trust.revoked_before | missing)
        sign_settings(cluster, {TRUST: trust}, f"revoke certificates of {', '.join(missing)}")


def _write_settings(cluster: Cluster, settings: Iterable[SignedSetting]) -> None:
    write_file(cluster.directory / FILE_NAME, encode_setting_file(settings), private=True)
