"""Finds a token's entry: in the signed setting `tokens`, or else in this gateway's token files.

The files are read on each call, so removing a line revokes its token at once.
"""

import time

from spectrum_watch.api import TokenEntry, TokenTable, read_file_entries
from spectrum_watch.configuration import Cluster
from spectrum_watch.protocol.settings import TOKENS
from spectrum_watch.tokens import hash_token
from spectrum_watch.transport.settings import SettingStore


class TokenRegistry:
    def __init__(self, cluster: Cluster, settings: SettingStore) -> None:
        self._cluster, self._settings = cluster, settings

    def find_entry(self, token: str) -> TokenEntry | None:
        """Return the entry of `token`, even if it is revoked or expired."""
        digest = hash_token(token)
        return self._get_table().get(digest) or read_file_entries(self._cluster).get(digest)

    def list_valid_hashes(self) -> set[str]:
        entries, unix_time = read_file_entries(self._cluster) | self._get_table(), time.time()
        return {digest for digest, entry in entries.items() if entry.is_valid(unix_time)}

    def _get_table(self) -> TokenTable:
        return self._settings.get_value(TOKENS, TokenTable) or {}
