"""Checks with the gateways that the ids which `provision` issues are unused."""

from pathlib import Path

from spectrum_watch.cli.options import create_subscriber
from spectrum_watch.client.subscriber import GatewayUnavailableError
from spectrum_watch.cluster.access import apply_known_servers, list_api_urls
from spectrum_watch.configuration import Cluster, Role
from spectrum_watch.errors import InputError


def check_receiver_count(
    directory: Path, receiver_count: int, token: str | None = None, *, is_offline: bool
) -> None:
    """Raise if the cluster has more than `receiver_count` receivers, or cannot tell.

    A restored directory is identical to a current one of its time, so its files prove nothing.
    Without `is_offline`, every gateway must answer, or one that has the current log's sites.
    """
    known_count, has_log_sites, failures = 0, False, []
    for url in list_api_urls(apply_known_servers(Cluster.load(directory))):
        try:
            with create_subscriber(
                directory, [url], token, None, retry_timeout_s=0 if is_offline else 2
            ) as subscriber:
                fleet, status = subscriber.get_fleet(), subscriber.get_status()
        except (GatewayUnavailableError, InputError) as error:
            failures.append(str(error))
            continue
        ids = [item.id for item in fleet.receivers]
        # A receiver can run before any server's cluster.toml lists it.
        ids += [
            last for item in status.versions.values() for _, last in item.get(Role.RECEIVER, ())
        ]
        known_count = max(known_count, 1 + max(ids))
        has_log_sites |= fleet.serving and fleet.sites_from_log
    path = directory / "cluster.toml"
    if known_count > receiver_count:
        raise InputError(
            f"the cluster knows {known_count} receivers, but {path} lists {receiver_count}, so an "
            "id would be reused; copy that file back from a server, or from the newest site"
        )
    if failures and not has_log_sites and not is_offline:
        raise InputError(
            f"no gateway confirmed that receiver id {receiver_count} is unused "
            f"({'; '.join(failures)}). If the cluster has not started yet, or you know that {path} "
            "lists every receiver that was ever provisioned, pass --offline"
        )
