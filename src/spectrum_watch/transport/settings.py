"""A node's verified copy of the signed settings, and the files that hold them."""

import logging
from collections.abc import Iterable
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any

import msgspec

from spectrum_watch.configuration import Cluster, NodeId
from spectrum_watch.durability import write_file
from spectrum_watch.errors import InputError
from spectrum_watch.protocol.settings import (
    FILE_NAME,
    RECIPIENTS,
    TRUST,
    SettingList,
    SignedSetting,
    Trust,
    Value,
)
from spectrum_watch.signatures import Authority

logger = logging.getLogger(__name__)


def read_setting_file(path: Path) -> dict[str, SignedSetting]:
    """Return the settings by name, unverified. A missing file has none."""
    try:
        content = msgspec.json.decode(path.read_bytes(), type=SettingList)
    except FileNotFoundError:
        return {}
    except (OSError, ValueError) as error:
        raise InputError(
            f"cannot read {path}: {error}; delete it, and the running cluster supplies it again"
        ) from None
    return {setting.name: setting for setting in content.settings}


def encode_setting_file(settings: Iterable[SignedSetting]) -> bytes:
    return msgspec.json.format(msgspec.json.encode(SettingList(list(settings)))) + b"\n"


def verify_setting(cluster: Cluster, setting: SignedSetting, trust: Trust) -> None:
    """Raise unless an authority in `tls/authority.crt` that `trust` has not retired signed it."""
    if setting.name not in RECIPIENTS:
        raise InputError(f"unknown setting {setting.name!r}; expected {', '.join(RECIPIENTS)}")
    statement = setting.format_statement(cluster.configuration.cluster_id)
    signer = Authority(cluster.authority_path).find_signing_authority(statement, setting.signature)
    if signer is None or (trust.authorities and signer not in trust.authorities):
        raise InputError(f"no trusted authority of this cluster signed the setting {setting.name}")


class SettingStore:
    """Starts with the newest of the node's own file and the cluster directory's."""

    def __init__(self, cluster: Cluster, node: NodeId) -> None:
        self.settings: dict[str, SignedSetting] = {}
        self.trust = Trust()
        self._cluster, self._role = cluster, node.role
        self._path = cluster.get_data_directory(node) / FILE_NAME
        self._values: dict[str, Any] = {}
        self._writer = ThreadPoolExecutor(1)
        self._last_write: Future[None] | None = None
        self._has_failed = False
        self._written = self._read_file(self._path)
        stored = [*self._written.values(), *self._read_file(cluster.directory / FILE_NAME).values()]
        for setting in sorted(stored, key=lambda item: item.name != TRUST):
            try:
                self.add_setting(setting)
            except InputError as error:
                logger.warning("ignored a stored setting: %s", error)

    def get_versions(self) -> dict[str, int]:
        return {name: setting.version for name, setting in self.settings.items()}

    def get_value(self, name: str, value_type: type[Value]) -> Value | None:
        if name not in self._values and name in self.settings:
            self._values[name] = self.settings[name].decode_value(value_type)
        return self._values.get(name)

    def check_setting(self, setting: SignedSetting) -> None:
        verify_setting(self._cluster, setting, self.trust)

    def add_setting(self, setting: SignedSetting) -> bool:
        """Return whether `setting` was new. Raise `InputError` if it is new but not authentic."""
        is_newer = setting.version > self.get_versions().get(setting.name, 0)
        if not is_newer or self._role not in RECIPIENTS.get(setting.name, ()):
            return False
        self.check_setting(setting)
        if setting.name == TRUST:
            self.trust = setting.decode_value(Trust)
        self.settings[setting.name] = setting
        self._values.pop(setting.name, None)
        return True

    def start_write(self) -> None:
        """Store any change in the background, since a slow disk must delay no map.

        Each call also repeats a write that failed.
        """
        if self._last_write is not None:
            if not self._last_write.done():
                return
            error, self._last_write = self._last_write.exception(), None
            if error and not self._has_failed:
                logger.warning("cannot write %s, retrying: %s", self._path, error)
            self._has_failed = error is not None
        if self.settings and not self.is_written():
            self._last_write = self._writer.submit(self._write_file, dict(self.settings))

    def is_written(self) -> bool:
        return self.settings == self._written

    def close(self) -> None:
        """Wait until the current settings are stored, unless the disk refuses them."""
        if self._last_write is not None:
            self._last_write.exception()
        self.start_write()
        self._writer.shutdown()

    def _write_file(self, settings: dict[str, SignedSetting]) -> None:
        write_file(self._path, encode_setting_file(settings.values()), private=True)
        self._written = settings

    @staticmethod
    def _read_file(path: Path) -> dict[str, SignedSetting]:
        try:
            return read_setting_file(path)
        except InputError as error:
            logger.warning("%s", error)
            return {}
