"""Signed settings: named, versioned JSON documents that every node forwards to its peers. No I/O.

A node believes a setting because the authority signed it, never because of who sent it. So no
node's key can change one. `setting_set.py` merges the versions wherever two nodes meet.
See journal/decisions/operations/signed-settings.md.
"""

import hashlib
from typing import Annotated, Literal, TypeVar

import msgspec
from msgspec import Meta, Struct

from spectrum_watch.configuration import Role
from spectrum_watch.errors import InputError
from spectrum_watch.protocol.framing import Message

MAX_VALUE_BYTES = 128 << 10
DIGEST_BYTES = 8
FILE_NAME = "settings.json"
SERVERS, TRUST, TOKENS = "servers", "trust", "tokens"

_NODE_ROLES = frozenset(Role) - {Role.RADIO}
RECIPIENTS: dict[str, frozenset[Role]] = {
    SERVERS: _NODE_ROLES,
    TOKENS: frozenset({Role.GATEWAY, Role.HOLDER, Role.COORDINATOR}),
    TRUST: _NODE_ROLES,
}
"""The roles that get each setting, in the order of sending. `TRUST` is last, since it can retire
the authority that signed the previous versions of the others."""

Value = TypeVar("Value")
Version = Annotated[int, Meta(ge=1, lt=2**53)]


class SignedSetting(Struct, frozen=True):
    name: Annotated[str, Meta(max_length=32)]
    version: Version
    value: Annotated[str, Meta(max_length=MAX_VALUE_BYTES)]
    """JSON."""
    description: Annotated[str, Meta(max_length=1000)]
    """What changed since the previous version."""
    signature: Annotated[bytes, Meta(max_length=256)] = b""

    def format_statement(self, cluster_id: str) -> str:
        """Return the text that the authority signs."""
        fields = cluster_id, self.name, self.version, self.description, self.value
        return f"spectrum-watch setting 1 {msgspec.json.encode(fields).decode()}"

    def compute_digest(self) -> bytes:
        return hashlib.sha256(msgspec.msgpack.encode(self)).digest()[:DIGEST_BYTES]

    def decode_value(self, value_type: type[Value]) -> Value:
        try:
            return msgspec.json.decode(self.value, type=value_type)
        except msgspec.DecodeError as error:
            raise InputError(f"the setting {self.name} is malformed: {error}") from None


class SettingList(Struct, frozen=True):
    """The content of `FILE_NAME`. A setting's versions are in ascending order."""

    settings: list[SignedSetting]
    format_version: Annotated[int, Meta(ge=8, le=8)] = 8


class Trust(Struct, frozen=True):
    """The value of the setting `TRUST`."""

    revoked_before: dict[str, int] = {}
    """By node name, a Unix time. Its certificates with an earlier `notBefore` are revoked."""
    authorities: tuple[bytes, ...] = ()
    """The DER certificates that may issue nodes' certificates, oldest first. If there is none,
    those in each machine's `tls/authority.crt` may."""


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


class SettingUpdate(Message, frozen=True, tag=4):
    setting: SignedSetting


class AuthorityReport(Message, frozen=True, tag=5):
    """While two authorities are trusted: which nodes are connected under the newer one."""

    bitmaps: dict[Role, Annotated[bytes, Meta(max_length=2048)]]
