"""Selects a command's gateways and token by the cluster directory's signed settings."""

import heapq
import time
from collections.abc import Collection
from contextlib import suppress
from typing import Literal

from spectrum_watch.api import TokenTable
from spectrum_watch.cluster.authority import has_authority_key, read_listed_authorities
from spectrum_watch.cluster.certificates import list_revoked_nodes
from spectrum_watch.cluster.settings import read_setting, read_setting_set
from spectrum_watch.configuration import Cluster, NodeId, Role
from spectrum_watch.errors import InputError
from spectrum_watch.protocol.servers import ServerLists
from spectrum_watch.protocol.setting_set import SettingSet
from spectrum_watch.protocol.settings import FILE_NAME, SERVERS, TOKENS, Trust
from spectrum_watch.tokens import hash_token
from spectrum_watch.transport.settings import is_authentic, read_setting_file

MAX_NODE_FILE_COUNT = 16
"""A machine can run hundreds of nodes. Those that wrote last have the newest settings."""


def list_api_urls(cluster: Cluster, excluded: Collection[NodeId] = ()) -> list[str]:
    """Omit the revoked gateways, whose handshakes would fail, and then those in `excluded`.

    Each step applies only if a gateway remains. Only the administrator's directory shows whether
    a revoked gateway has got a new key.
    """
    gateways = cluster.configuration.list_nodes(Role.GATEWAY)
    urls = dict(zip(gateways, cluster.get_api_urls(), strict=True))
    revoked = list_revoked_nodes(cluster, gateways) if has_authority_key(cluster) else []
    for omitted in (revoked, excluded):
        urls = {node: url for node, url in urls.items() if node not in omitted} or urls
    return list(urls.values())


def read_known_settings(cluster: Cluster) -> SettingSet:
    """Merge the directory's settings with the newer copies of the nodes that run from it."""
    settings, times = read_setting_set(cluster), {}
    for path in cluster.directory.glob(f"data/*/{FILE_NAME}"):
        with suppress(OSError):
            times[path] = path.stat().st_mtime
    for path in heapq.nlargest(MAX_NODE_FILE_COUNT, times, key=times.__getitem__):
        with suppress(InputError):  # Such as a file that only the service's user may read.
            for setting in read_setting_file(path):
                if setting not in settings and is_authentic(cluster, setting, settings.get_trust()):
                    settings.add_setting(setting, time.time())
    return settings


def apply_known_servers(cluster: Cluster) -> Cluster:
    """Return `cluster` with the changes of the servers since its `cluster.toml` was packaged."""
    if lists := read_known_settings(cluster).get_value(SERVERS, ServerLists):
        with suppress(InputError):  # A node logs such a conflict, and keeps the file's lists too.
            return Cluster(cluster.directory, lists.update_configuration(cluster.configuration))
    return cluster


def read_known_trust(cluster: Cluster) -> Trust:
    """The authorities are those of `tls/authority.crt` if that has one that is newer."""
    trust, listed = read_known_settings(cluster).get_trust(), read_listed_authorities(cluster)
    is_current = not listed or listed[-1] in trust.authorities
    return trust if is_current else Trust(trust.revoked_before, listed)


def select_token(cluster: Cluster, access: Literal["read", "admin"]) -> str | None:
    """Return the file's first token that is neither revoked nor expired, or else its first."""
    table = read_setting(cluster, TOKENS, TokenTable) or {}
    for token in cluster.read_tokens(access):
        if (entry := table.get(hash_token(token))) is None or entry.is_valid(time.time()):
            return token
    return cluster.read_token(access)
