"""Publishes the cluster directory's signed settings, and the `publish` command."""

import os
from collections.abc import Collection, Iterator
from contextlib import contextmanager
from functools import cached_property
from pathlib import Path

import msgspec

from spectrum_watch.api import CHANGE_ID_HEADER, ClusterStatus, SavedChange, SettingReport
from spectrum_watch.cli.gateway_sockets import create_socket_class, read_gateway_trust
from spectrum_watch.cli.options import ClusterArgument, TokenOption, console, error_console
from spectrum_watch.client.subscriber import GatewayUnavailableError, Subscriber
from spectrum_watch.cluster import access, membership, settings
from spectrum_watch.cluster.authority import load_current_authority, record_authorities
from spectrum_watch.cluster.files import lock_configuration
from spectrum_watch.configuration import Cluster, NodeId
from spectrum_watch.errors import InputError
from spectrum_watch.protocol.settings import SERVERS, SignedSetting

RETRY_TIMEOUT_S = 3.0
CHANGE_TIMEOUT_S = 20.0
MAX_ATTEMPT_COUNT = 10


class UnpublishedError(InputError):
    """A version is signed and in the directory, but no gateway has confirmed it."""


class Publisher:
    """Sends the token to no revoked gateway, nor to one in `excluded` unless there is no other."""

    def __init__(self, cluster: Cluster, token: str | None, excluded: Collection[NodeId]) -> None:
        self.cluster = cluster = membership.load_current_cluster(cluster)
        """With the signed lists of servers."""
        configuration, token = (
            cluster.configuration,
            token or os.environ.get("SPECTRUM_WATCH_TOKEN"),
        )
        trust = read_gateway_trust(cluster)  # Now, since a gateway may carry its own revocation.
        self.subscriber = Subscriber(
            access.list_api_urls(cluster, excluded),
            token=token or access.select_token(cluster, "admin"),
            authority_path=cluster.authority_path if configuration.tls else None,
            retry_timeout_s=RETRY_TIMEOUT_S,
            cluster_id=configuration.cluster_id,
            socket_class=create_socket_class(lambda: trust),
        )
        self.report: SettingReport | None = None
        """As last fetched. None if no gateway told, for the reason `failure`."""
        self.failure: Exception | None = None
        self.discarded: list[SignedSetting] = []
        """The directory's versions that conflicted with those in force."""

    def fetch_settings(self) -> bool:
        """Merge the settings in force into the directory, and return whether they are news."""
        previous = self.report.settings if self.report else None
        try:
            self.report = self.subscriber.get_object("/v1/settings", SettingReport)
        except (GatewayUnavailableError, InputError) as error:
            self.failure = error
        else:
            self.failure = None
            for setting in settings.merge_settings(self.cluster, self.report.settings):
                self.discarded.append(setting)
                if setting.name == SERVERS:
                    membership.revert_configuration_file(self.cluster, setting)
                error_console.print(
                    f"warning: discarded the signed change `{setting.description}`, which "
                    "conflicts with one from another directory; repeat its command",
                    soft_wrap=True,
                )
        self.cluster = membership.update_configuration_file(self.cluster)
        return self.report is not None and self.report.settings != previous

    @cached_property
    def status(self) -> ClusterStatus | None:
        """A gateway without the holders withholds its settings, but may still report its status."""
        try:
            return self.subscriber.get_status()
        except (GatewayUnavailableError, InputError):
            if self.report:
                raise
            return None

    def publish_settings(self, *, repeats: bool = False) -> SavedChange | None:
        """Save the directory's settings that are not in force, or all. Return the latest change.

        If another directory's change comes first, a merged version is signed and saved instead.
        """
        changes, discarded_count = [], len(self.discarded)
        pending = self._list_unpublished([] if repeats else self.list_in_force())
        for _ in range(MAX_ATTEMPT_COUNT):
            saved, failed = [], {}
            for setting in pending:  # One that fails must not hold back a revocation.
                try:
                    changes.append(self._save_setting(setting))
                    saved.append(setting)
                except (GatewayUnavailableError, InputError) as error:
                    failed[setting] = error
                if failed and self.report:
                    break
            is_unavailable = any(isinstance(e, GatewayUnavailableError) for e in failed.values())
            has_news = bool(pending) and not is_unavailable and self.fetch_settings()
            if failed and not has_news:
                raise self._create_error(*failed.popitem())
            unsaved_names = {setting.name for setting in pending if setting not in saved}
            in_force = [item for item in self.list_in_force() if item.name not in unsaved_names]
            if not (pending := self._list_unpublished([*in_force, *saved])):
                break
        else:
            raise self._create_error(pending[-1], "other directories keep changing the settings")
        self.require_no_discard(discarded_count)
        return max(changes, key=lambda change: change.frame, default=None)

    def require_no_discard(self, start_index: int = 0) -> None:
        if descriptions := [item.description for item in self.discarded[start_index:]]:
            raise InputError(f"`{'`, `'.join(descriptions)}` is not in force; repeat the command")

    def change_setting(self, name: str, value: object, description: str) -> SavedChange:
        settings.sign_settings(self.cluster, {name: value}, description)
        change = self.publish_settings()
        assert change is not None
        return change

    def list_in_force(self) -> list[SignedSetting]:
        return self.report.settings if self.report else []

    def _list_unpublished(self, published: Collection[SignedSetting]) -> list[SignedSetting]:
        return [item for item in settings.read_setting_set(self.cluster) if item not in published]

    def _save_setting(self, setting: SignedSetting) -> SavedChange:
        response = self.subscriber.open_response(
            "POST",
            "/v1/settings",
            content=msgspec.json.encode(setting),
            # A version is saved once. Generating an id would need a current log.
            headers={CHANGE_ID_HEADER: f"0-{setting.name}-{setting.version}"},
            timeout_s=CHANGE_TIMEOUT_S,
            stream=False,
        )
        return msgspec.json.decode(response.content, type=SavedChange)

    def _create_error(self, setting: SignedSetting, cause: object) -> UnpublishedError:
        return UnpublishedError(
            f"`{setting.description}` is signed, but may not be in force everywhere: "
            f"{cause}. Run `spectrum-watch publish {self.cluster.directory}`"
        )


def load_original(directory: Path | None) -> Cluster:
    if directory is None:
        raise InputError("pass --cluster-directory: the one with tls/authority.key, which signs")
    return membership.load_current_cluster(Cluster.load(directory))


@contextmanager
def open_publisher(
    cluster: Cluster,
    token: str | None = None,
    excluded: Collection[NodeId] = (),
    *,
    requires_gateway: bool = True,
) -> Iterator[Publisher]:
    """Lock the cluster directory, and bring its settings and its lists of servers up to date."""
    load_current_authority(cluster)  # Fails on any machine but the administrator's.
    with lock_configuration(cluster.directory):
        record_authorities(cluster)
        publisher = Publisher(cluster, token, excluded)
        with publisher.subscriber:
            publisher.fetch_settings()
            if publisher.failure and requires_gateway:
                raise publisher.failure
            yield publisher


def change_setting(cluster: Cluster, name: str, value: object, description: str) -> int:
    """Sign and publish `value`, and return its frame. It takes the directory's lock."""
    with open_publisher(cluster) as publisher:
        return publisher.change_setting(name, value, description).frame


def publish_settings(directory: ClusterArgument, token: TokenOption = None) -> None:
    """Put in force the revocations and other settings that were signed during an outage."""
    with open_publisher(Cluster.load(directory), token) as publisher:
        change = publisher.publish_settings(repeats=True)
        publisher.require_no_discard()
    console.print(f"In force by frame {change.frame}." if change else "No setting is signed.")
