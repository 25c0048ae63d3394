"""Signed settings, and the tokens that one of them lists."""

from typing import Literal

from msgspec import Struct

from spectrum_watch.configuration import Cluster
from spectrum_watch.protocol.settings import SignedSetting
from spectrum_watch.tokens import MAX_NAME_LENGTH, hash_token

TokenRole = Literal["read", "officer", "admin"]
TOKEN_ROLES: tuple[TokenRole, ...] = ("read", "officer", "admin")
"""Each may do what the earlier ones may."""


class TokenEntry(Struct, frozen=True, omit_defaults=True):
    name: str
    role: TokenRole
    expires_at: int | None = None
    """A Unix time. Only a token from the token files has none."""
    is_revoked: bool = False

    def is_expired(self, unix_time: float) -> bool:
        return self.expires_at is not None and unix_time >= self.expires_at

    def is_valid(self, unix_time: float) -> bool:
        return not self.is_revoked and not self.is_expired(unix_time)


TokenTable = dict[str, TokenEntry]
"""The value of the setting `tokens`: entries by `tokens.hash_token`. They override the files."""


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
    rotated_nodes: list[str]
    """While two authorities are trusted, the nodes connected with the newer one's certificates."""
