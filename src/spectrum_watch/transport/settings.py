"""A node's verified copy of the signed settings, and the files that hold them."""

import logging
import time
from collections.abc import Iterable
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

import msgspec

from spectrum_watch.configuration import Cluster, NodeId
from spectrum_watch.durability import write_file
from spectrum_watch.errors import InputError
from spectrum_watch.protocol.setting_set import SettingSet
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


def read_setting_file(path: Path) -> list[SignedSetting]:
    """Return the settings, unverified. A missing file has none."""
    try:
        return msgspec.json.decode(path.read_bytes(), type=SettingList).settings
    except FileNotFoundError:
        return []
    except (OSError, ValueError) as error:
        raise InputError(
            f"cannot read {path}: {error}; delete it, and the running cluster supplies it again"
        ) from None


def encode_setting_file(settings: Iterable[SignedSetting]) -> bytes:
    return msgspec.json.format(msgspec.json.encode(SettingList(list(settings)))) + b"\n"


def is_authentic(cluster: Cluster, setting: SignedSetting, trust: Trust) -> bool:
    """Return whether an authority in `tls/authority.crt` signed it that `trust` has not retired."""
    statement = setting.format_statement(cluster.configuration.cluster_id)
    signer = Authority(cluster.authority_path).find_signing_authority(statement, setting.signature)
    return signer is not None and (not trust.authorities or signer in trust.authorities)


def verify_setting(cluster: Cluster, setting: SignedSetting, trust: Trust) -> None:
    if not is_authentic(cluster, setting, trust):
        raise InputError(f"no trusted authority of this cluster signed the setting {setting.name}")


class SettingStore:
    """Starts with the node's own file, merged with the cluster directory's."""

    def __init__(self, cluster: Cluster, node: NodeId) -> None:
        self.in_force = SettingSet()
        self.settings = self.in_force.latest
        self.trust = Trust()
        self._cluster, self._role = cluster, node.role
        self._path = cluster.get_data_directory(node) / FILE_NAME
        self._writer = ThreadPoolExecutor(1)
        self._last_write: Future[None] | None = None
        self._has_failed = False
        self._written = self._read_file(self._path)
        packaged = self._read_file(cluster.directory / FILE_NAME)
        for setting in (*self._written, *sorted(packaged, key=lambda item: item.name != TRUST)):
            try:  # The later retirement of its signer undoes no revocation that was accepted.
                self._add_setting(setting, Trust() if setting in self._written else self.trust)
            except InputError as error:
                logger.warning("ignored a stored setting: %s", error)

    def get_versions(self) -> dict[str, int]:
        return {name: setting.version for name, setting in self.settings.items()}

    def get_value(self, name: str, value_type: type[Value]) -> Value | None:
        return self.in_force.get_value(name, value_type)

    def check_setting(self, setting: SignedSetting) -> None:
        if setting not in self.in_force:
            verify_setting(self._cluster, setting, self.trust)

    def add_setting(self, setting: SignedSetting) -> bool:
        """Return whether `setting` adds anything. Raise `InputError` if it is not authentic."""
        return self._add_setting(setting, self.trust)

    def _add_setting(self, setting: SignedSetting, trust: Trust) -> bool:
        if self._role not in RECIPIENTS.get(setting.name, ()) or setting in self.in_force:
            return False
        verify_setting(self._cluster, setting, trust)
        is_added = self.in_force.add_setting(setting, time.time())
        self.trust = self.in_force.get_trust()
        return is_added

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
            self._last_write = self._writer.submit(self._write_file, list(self.in_force))

    def is_written(self) -> bool:
        return list(self.in_force) == self._written

    def close(self) -> None:
        """Wait until the current settings are stored, unless the disk refuses them."""
        if self._last_write is not None:
            self._last_write.exception()
        self.start_write()
        self._writer.shutdown()

    def _write_file(self, settings: list[SignedSetting]) -> None:
        write_file(self._path, encode_setting_file(settings), private=True)
        self._written = settings

    @staticmethod
    def _read_file(path: Path) -> list[SignedSetting]:
        try:
            return read_setting_file(path)
        except InputError as error:
            logger.warning("%s", error)
            return []
