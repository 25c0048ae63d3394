"""Signed settings, and the tokens that one of them lists."""

from msgspec import Struct

from spectrum_watch.configuration import Cluster
from spectrum_watch.protocol.settings import TOKEN_ROLES as TOKEN_ROLES
from spectrum_watch.protocol.settings import SignedSetting
from spectrum_watch.protocol.settings import TokenEntry as TokenEntry
from spectrum_watch.protocol.settings import TokenRole as TokenRole
from spectrum_watch.protocol.settings import TokenTable as TokenTable
from spectrum_watch.tokens import MAX_NAME_LENGTH, hash_token


def read_file_entries(cluster: Cluster) -> TokenTable:
    """Return the tokens in the directory's token files. One without a comment gets a name."""
    entries = {}
    for access in ("read", "admin"):
        for token, comment in cluster.read_tokens(access).items():
            digest = hash_token(token)
            name = comment[:MAX_NAME_LENGTH] or f"{access}-{digest[:8]}"
            entries[digest] = TokenEntry(name, access)
    return entries


class SettingChange(Struct):
    name: str
    version: int
    description: str


class SettingReport(Struct):
    settings: list[SignedSetting]
    """Each setting's highest version, after any others that have something which it lacks."""
    rotated_nodes: list[str]
    """While two authorities are trusted, the nodes connected with the newer one's certificates."""
    unix_time: float | None = None
    """By the gateway's clock."""
