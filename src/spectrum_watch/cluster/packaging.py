"""Archives the files that one machine needs, and no other machine's keys."""

import tarfile
import time
from collections.abc import Sequence
from io import BytesIO
from pathlib import Path

from spectrum_watch.api import TokenTable
from spectrum_watch.cluster.certificates import check_holder_count
from spectrum_watch.cluster.settings import read_setting, read_setting_set
from spectrum_watch.configuration import Cluster, NodeId, Role
from spectrum_watch.durability import write_file
from spectrum_watch.errors import InputError
from spectrum_watch.protocol.settings import FILE_NAME, RECIPIENTS, TOKENS
from spectrum_watch.tokens import hash_token
from spectrum_watch.transport.settings import encode_setting_file

SERVICE_USER = "spectrum-watch"
"""The `User` of the units in deploy/. Run as root, `tar` gives the files to this name."""


def write_package(cluster: Cluster, nodes: Sequence[NodeId], path: Path) -> None:
    """Write a tar archive, to be extracted into the cluster directory of the nodes' machine."""
    if path.exists():
        raise InputError(f"{path} already exists")
    check_holder_count(cluster)
    content = BytesIO()
    with tarfile.open(fileobj=content, mode="w") as archive:
        for member in _list_paths(cluster, nodes):
            name = member.relative_to(cluster.directory)
            archive.add(member.resolve(), name, recursive=False, filter=_set_owner)
        for path_name, data in _create_files(cluster, nodes).items():
            header = _set_owner(tarfile.TarInfo(path_name))
            header.size, header.mode, header.mtime = len(data), 0o600, int(time.time())
            archive.addfile(header, BytesIO(data))
    write_file(path, content.getvalue(), private=True)


def _list_paths(cluster: Cluster, nodes: Sequence[NodeId]) -> list[Path]:
    paths = [cluster.directory / "cluster.toml"]
    radios = [NodeId(Role.RADIO, node.number) for node in nodes if node.role is Role.RECEIVER]
    tls_paths = [cluster.authority_path.parent, cluster.authority_path]
    tls_paths += dict.fromkeys(map(cluster.get_certificate_path, (*nodes, *radios)))
    # Without TLS, only holders and gateways have keys, with which they sign evidence.
    paths += [path for path in tls_paths if cluster.configuration.tls or path.exists()]
    if any(node.role is Role.GATEWAY for node in nodes):
        if problems := cluster.list_token_problems():
            raise InputError("\n".join(problems))
        token_directory = cluster.get_token_path("read").parent
        paths += [token_directory, *token_directory.glob("webhook")]
    return paths


def _create_files(cluster: Cluster, nodes: Sequence[NodeId]) -> dict[str, bytes]:
    """Return the nodes' signed settings, and the token files without the tokens that those list."""
    roles, files = {node.role for node in nodes}, {}
    settings = [item for item in read_setting_set(cluster) if roles & RECIPIENTS[item.name]]
    if settings:
        files[FILE_NAME] = encode_setting_file(settings)
    hashed = read_setting(cluster, TOKENS, TokenTable) or {}
    for access in ("read", "admin") if Role.GATEWAY in roles else ():
        tokens = cluster.read_tokens(access).items()
        files[f"tokens/{access}"] = "".join(
            f"{token} # {name}\n" if name else f"{token}\n"
            for token, name in tokens
            if hash_token(token) not in hashed
        ).encode()
    return files


def _set_owner(member: tarfile.TarInfo) -> tarfile.TarInfo:
    member.uname = member.gname = SERVICE_USER
    member.uid = member.gid = 0  # The owner if that user does not exist.
    return member
