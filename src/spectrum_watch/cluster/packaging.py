"""Archives the files that one machine needs, and no other machine's keys."""

import tarfile
from collections.abc import Sequence
from io import BytesIO
from pathlib import Path

from spectrum_watch.cluster.certificates import check_holder_count
from spectrum_watch.cluster.files import write_file
from spectrum_watch.configuration import Cluster, NodeId, Role
from spectrum_watch.errors import InputError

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
        tokens = [cluster.get_token_path("read"), cluster.get_token_path("admin")]
        paths += [tokens[0].parent, *tokens, *tokens[0].parent.glob("webhook")]
    return paths


def _set_owner(member: tarfile.TarInfo) -> tarfile.TarInfo:
    member.uname = member.gname = SERVICE_USER
    member.uid = member.gid = 0  # The owner if that user does not exist.
    return member
