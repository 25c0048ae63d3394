"""Selects a command's gateways and token by the cluster directory's signed settings."""

import time
from collections.abc import Collection
from typing import Literal

from spectrum_watch.api import TokenTable
from spectrum_watch.cluster.authority import has_authority_key
from spectrum_watch.cluster.certificates import list_revoked_nodes
from spectrum_watch.cluster.settings import read_setting
from spectrum_watch.configuration import Cluster, NodeId, Role
from spectrum_watch.protocol.settings import TOKENS
from spectrum_watch.tokens import hash_token


def list_api_urls(cluster: Cluster, excluded: Collection[NodeId] = ()) -> list[str]:
    """Omit the revoked gateways, which would get the token, and then those in `excluded`.

    Each step applies only if a gateway remains. Only the administrator's directory shows whether
    a revoked gateway has got a new key.
    """
    gateways = cluster.configuration.list_nodes(Role.GATEWAY)
    urls = dict(zip(gateways, cluster.get_api_urls(), strict=True))
    revoked = list_revoked_nodes(cluster, gateways) if has_authority_key(cluster) else []
    for omitted in (revoked, excluded):
        urls = {node: url for node, url in urls.items() if node not in omitted} or urls
    return list(urls.values())


def select_token(cluster: Cluster, access: Literal["read", "admin"]) -> str | None:
    """Return the file's first token that is neither revoked nor expired, or else its first."""
    table = read_setting(cluster, TOKENS, TokenTable) or {}
    for token in cluster.read_tokens(access):
        if (entry := table.get(hash_token(token))) is None or entry.is_valid(time.time()):
            return token
    return cluster.read_token(access)
