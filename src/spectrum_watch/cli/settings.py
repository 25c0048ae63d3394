"""Publishes the cluster directory's signed settings, and the `publish` command."""

import os
from collections.abc import Collection, Iterator
from contextlib import contextmanager
from pathlib import Path

import msgspec

from spectrum_watch.api import CHANGE_ID_HEADER, SavedChange, SettingReport
from spectrum_watch.cli.options import ClusterArgument, TokenOption, console
from spectrum_watch.client.subscriber import GatewayUnavailableError, Subscriber
from spectrum_watch.cluster import access, membership, settings
from spectrum_watch.cluster.authority import load_current_authority
from spectrum_watch.cluster.files import lock_configuration
from spectrum_watch.configuration import Cluster, NodeId
from spectrum_watch.errors import InputError
from spectrum_watch.protocol.settings import RECIPIENTS

RETRY_TIMEOUT_S = 3.0
CHANGE_TIMEOUT_S = 20.0


class Publisher:
    """Sends the token to no gateway that is revoked or in `excluded`, unless there is no other."""

    def __init__(self, cluster: Cluster, token: str | None, excluded: Collection[NodeId]) -> None:
        self.cluster = cluster = membership.load_current_cluster(cluster)
        """With the signed lists of servers."""
        configuration, token = (
            cluster.configuration,
            token or os.environ.get("SPECTRUM_WATCH_TOKEN"),
        )
        self.subscriber = Subscriber(
            access.list_api_urls(cluster, excluded),
            token=token or access.select_token(cluster, "admin"),
            authority_path=cluster.authority_path if configuration.tls else None,
            retry_timeout_s=RETRY_TIMEOUT_S,
            cluster_id=configuration.cluster_id,
        )
        self.report: SettingReport | None = None
        """What was in force at the start. None if no gateway told, for the reason `failure`."""
        self.failure: Exception | None = None

    def fetch_settings(self) -> None:
        try:
            self.report = self.subscriber.get_object("/v1/settings", SettingReport)
        except (GatewayUnavailableError, InputError) as error:
            self.failure = error
        else:
            settings.merge_settings(self.cluster, self.report.settings)
        self.cluster = membership.update_configuration_file(self.cluster)

    def publish_settings(self, *, repeats: bool = False) -> SavedChange | None:
        """Save the directory's settings that were not in force, or all. Return the last change."""
        local, change = settings.read_settings(self.cluster), None
        in_force = self.report.settings if self.report and not repeats else []
        for setting in (local[name] for name in RECIPIENTS if name in local):
            if setting in in_force:
                continue
            try:
                response = self.subscriber.open_response(
                    "POST",
                    "/v1/settings",
                    content=msgspec.json.encode(setting),
                    # A version is saved once. Generating an id would need a current log.
                    headers={CHANGE_ID_HEADER: f"0-{setting.name}-{setting.version}"},
                    timeout_s=CHANGE_TIMEOUT_S,
                    stream=False,
                )
            except (GatewayUnavailableError, InputError) as error:
                raise InputError(
                    f"`{setting.description}` is signed, but may not be in force everywhere: "
                    f"{error}. Run `spectrum-watch publish {self.cluster.directory}`"
                ) from None
            change = msgspec.json.decode(response.content, type=SavedChange)
        return change

    def change_setting(self, name: str, value: object, description: str) -> SavedChange:
        settings.sign_settings(self.cluster, {name: value}, description)
        change = self.publish_settings()
        assert change is not None
        return change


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
    console.print(f"In force by frame {change.frame}." if change else "No setting is signed.")
