"""The `token` commands. Only a token's hash is stored, in the signed setting `tokens`."""

import secrets
import time
from datetime import UTC, datetime
from typing import Annotated

import typer
from msgspec.structs import replace

from spectrum_watch.api import TokenEntry, TokenRole, TokenTable, read_file_entries
from spectrum_watch.cli.options import (
    ClusterOption,
    JsonOption,
    TokenOption,
    console,
    error_console,
    print_json,
)
from spectrum_watch.cli.parsing import parse_duration
from spectrum_watch.cli.settings import Publisher, load_original, open_publisher
from spectrum_watch.cli.tables import print_table
from spectrum_watch.cluster.settings import read_setting, sign_settings
from spectrum_watch.configuration import Cluster
from spectrum_watch.errors import InputError
from spectrum_watch.protocol.setting_set import SettingSet, is_within_limit
from spectrum_watch.protocol.settings import MAX_VALUE_BYTES, TOKENS
from spectrum_watch.tokens import MAX_NAME_LENGTH, hash_token

MAX_LIFETIME_DAYS = 3653

NameArgument = Annotated[str, typer.Argument(help="Saved with each of the token's changes.")]

token_commands = typer.Typer(
    help="Grant and revoke access to the HTTP API, at every gateway.", no_args_is_help=True
)


@token_commands.command("create")
def create_token(
    name: NameArgument,
    role: Annotated[
        TokenRole, typer.Option(help="An officer reads and handles incidents; an admin does all.")
    ],
    expires_in: Annotated[str, typer.Option(metavar="DURATION", help="Such as 12h.")] = "365d",
    cluster_directory: ClusterOption = None,
    token: TokenOption = None,
) -> None:
    """Print a new token. It cannot be shown again."""
    if name != name.strip() or not name.isprintable() or not 0 < len(name) <= MAX_NAME_LENGTH:
        raise InputError(
            f"NAME must have 1 to {MAX_NAME_LENGTH} printable characters, and no outer spaces"
        )
    if not 1 <= (lifetime_s := parse_duration(expires_in)) <= MAX_LIFETIME_DAYS * 86_400:
        raise InputError(f"--expires-in must be from 1s to {MAX_LIFETIME_DAYS}d, got {expires_in}")
    cluster, secret = load_original(cluster_directory), secrets.token_hex(32)
    with open_publisher(cluster, token) as publisher:
        table = _read_table(cluster)
        if any(entry.name == name for entry in _list_valid_entries(cluster, table).values()):
            raise InputError(f"a token named {name!r} exists; revoke it, or choose another name")
        entry = TokenEntry(name, role, int(time.time() + lifetime_s))
        _check_capacity(table | {hash_token(secret): entry})
        description = f"create {role} token {name}, until {_format_expiry(entry)}"
        change = publisher.change_setting(TOKENS, table | {hash_token(secret): entry}, description)
    error_console.print(f"Saved at frame {change.frame}: {description}", soft_wrap=True)
    print(secret)


@token_commands.command("revoke")
def revoke_token(
    name: NameArgument, cluster_directory: ClusterOption = None, token: TokenOption = None
) -> None:
    """Refuse a token, also one from the token files, and abort its streams and downloads."""
    cluster = load_original(cluster_directory)
    with open_publisher(cluster, token, requires_gateway=False) as publisher:
        table = _read_table(cluster)
        # An earlier attempt may have signed the revocation, and failed to save it.
        entries = read_file_entries(cluster) | table
        if publisher.report:
            entries = _list_valid_entries(cluster, _get_table_in_force(publisher))
            entries |= _list_valid_entries(cluster, table)
        if not (digests := [digest for digest, entry in entries.items() if entry.name == name]):
            raise publisher.failure or InputError(
                f"no valid token is named {name!r}; see `spectrum-watch token list`"
            )
        remaining = _list_valid_entries(cluster, table).items()
        if all(digest in digests for digest, entry in remaining if entry.role == "admin"):
            raise InputError(f"{name!r} is the last admin token; create another first")
        table |= {digest: replace(entries[digest], is_revoked=True) for digest in digests}
        change = publisher.change_setting(TOKENS, table, f"revoke token {name}")
    console.print(f"Saved at frame {change.frame}: revoke token {name}", soft_wrap=True)


@token_commands.command("import")
def import_tokens(cluster_directory: ClusterOption = None, token: TokenOption = None) -> None:
    """Save the hashes of the tokens in tokens/read and tokens/admin, so no gateway needs those."""
    cluster = load_original(cluster_directory)
    if problems := cluster.list_token_problems():
        raise InputError("\n".join(problems))
    with open_publisher(cluster, token) as publisher:
        table = _read_table(cluster)
        if count := len(merged := read_file_entries(cluster) | table) - len(table):
            _check_capacity(merged)
            sign_settings(cluster, {TOKENS: merged}, f"import {count} tokens from the token files")
        publisher.publish_settings()
    console.print(
        f"Imported {count}. Delete tokens/read and tokens/admin on the gateways' machines. "
        "From now on only `token revoke` ends these tokens."
    )


@token_commands.command("list")
def list_tokens(
    cluster_directory: ClusterOption = None, token: TokenOption = None, as_json: JsonOption = False
) -> None:
    """List the valid tokens, with those in this directory's token files."""
    cluster = load_original(cluster_directory)
    with open_publisher(cluster, token) as publisher:
        table = _get_table_in_force(publisher)
    rows = [
        (entry.name, entry.role, _format_expiry(entry), "hashed" if digest in table else "file")
        for digest, entry in _list_valid_entries(cluster, table).items()
    ]
    if as_json:
        keys = "name", "role", "expires", "storage"
        print_json([dict(zip(keys, row, strict=True)) for row in rows])
    else:
        print_table(
            ("Name", "Role", "Expires", "Storage"),
            [(name, role, expiry or "never", storage) for name, role, expiry, storage in rows],
        )


def _read_table(cluster: Cluster) -> TokenTable:
    """Omit the expired entries, unless they are revoked or override a line in the token files."""
    table, in_files = read_setting(cluster, TOKENS, TokenTable) or {}, read_file_entries(cluster)
    return {
        digest: entry
        for digest, entry in table.items()
        if entry.is_revoked or entry.is_valid(time.time()) or digest in in_files
    }


def _get_table_in_force(publisher: Publisher) -> TokenTable:
    return SettingSet(publisher.list_in_force()).get_value(TOKENS, TokenTable) or {}


def _check_capacity(table: TokenTable) -> None:
    """Revoked tokens do not count, since earlier versions can keep them."""
    valid = {digest: entry for digest, entry in table.items() if entry.is_valid(time.time())}
    if not is_within_limit(valid):
        raise InputError(
            f"{len(valid)} valid tokens exceed the limit of {MAX_VALUE_BYTES} bytes; revoke some"
        )


def _list_valid_entries(cluster: Cluster, table: TokenTable) -> TokenTable:
    return {
        digest: entry
        for digest, entry in (read_file_entries(cluster) | table).items()
        if entry.is_valid(time.time())
    }


def _format_expiry(entry: TokenEntry) -> str | None:
    if entry.expires_at is None:
        return None
    return datetime.fromtimestamp(entry.expires_at, UTC).isoformat().replace("+00:00", "Z")
