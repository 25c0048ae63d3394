import base64
import secrets
import uuid

import pytest

from spectrum_watch.cluster.packaging import write_package
from spectrum_watch.configuration import Role
from spectrum_watch.errors import InputError
from spectrum_watch.tokens import read_token_file
from tests.peers import create_tiny_cluster

FIRST, SECOND = "first-0123456789abcdefgh", "second-0123456789abcdefgh"


@pytest.fixture
def path(tmp_path):
    return tmp_path / "admin"


@pytest.mark.parametrize("newline", ["\n", "\r\n", "\r"])
@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "latin-1"])
def test_comments_and_blank_lines_are_no_tokens(path, encoding, newline):
    text = f"# Büro\f{SECOND}\n\n {FIRST}  # The analysts.\n{SECOND}"
    path.write_text(text, encoding, newline=newline)
    assert read_token_file(path) == ({FIRST: "The analysts.", SECOND: ""}, [])


def test_tokens_of_common_generators_are_valid(path):
    data = bytes(range(7, 256, 16))
    tokens = [data.hex(), base64.b64encode(data).decode(), str(uuid.UUID(bytes=data))]
    tokens.append(secrets.token_urlsafe(32))
    path.write_text("\n".join(tokens))
    assert read_token_file(path) == (dict.fromkeys(tokens, ""), [])


@pytest.mark.parametrize(
    ("line", "cause"),
    [
        ("x # bob", "at least 22 characters"),
        ("0123456789abcdefghijk", "at least 22 characters"),
        ("s3cr3t#0123456789abcdefghijkl", "at least 22 characters"),
        ("-" * 40, "8 of them distinct"),
        ("=" * 40, "only ASCII letters"),
        ("revoked 0123456789abcdefghijkl", "only ASCII letters"),
        ("bob:0123456789abcdefghijkl", "only ASCII letters"),
        ('"0123456789abcdefghijkl"', "only ASCII letters"),
        ("é0123456789abcdefghijkl", "only ASCII letters"),
        (f"{FIRST} # bob", "repeats an earlier line"),
    ],
)
def test_bad_line_is_named_without_its_text_and_affects_no_other(path, line, cause):
    path.write_text(f"# Officers\n{FIRST}\n{line}\n{SECOND}\n", "latin-1")
    names, (problem,) = read_token_file(path)
    assert names == {FIRST: "", SECOND: ""}
    assert problem.startswith(f"{path}, line 3: ") and cause in problem
    assert "0123456789" not in problem and "s3cr3t" not in problem


@pytest.mark.parametrize("encoding", ["utf-16", "utf-16-le", "utf-16-be"])
def test_file_in_another_encoding_grants_nothing(path, encoding):
    path.write_text(f"{FIRST}\n{SECOND}\n", encoding)
    names, problems = read_token_file(path)
    assert not names and "UTF-8" in problems[0]


def test_unreadable_file_grants_nothing(path):
    assert read_token_file(path) == ({}, [])
    path.mkdir()
    assert read_token_file(path) == ({}, [f"{path} cannot be read: Is a directory"])


@pytest.mark.parametrize("tls", [False, True])
def test_client_takes_the_first_valid_token_or_names_the_bad_line(tmp_path, tls):
    cluster = create_tiny_cluster(tmp_path, tls=tls)
    for access in "read", "admin":
        cluster.get_token_path(access).write_text(f"x\n{FIRST}\n{SECOND}\n")
        assert cluster.read_token(access) == FIRST
        cluster.get_token_path(access).write_text("\nx # bob\n")
        if tls or access == "admin":
            with pytest.raises(InputError, match=f"tokens/{access}, line 2"):
                cluster.read_token(access)
        else:
            assert cluster.read_token(access) is None


def test_bad_token_file_is_not_packaged(tmp_path):
    cluster = create_tiny_cluster(tmp_path)
    cluster.get_token_path("admin").write_text(f"{FIRST}\nx # bob\n")
    with pytest.raises(InputError, match="tokens/admin, line 2"):
        write_package(cluster, cluster.configuration.list_nodes(Role.GATEWAY), tmp_path / "a.tar")
    assert not (tmp_path / "a.tar").exists()
