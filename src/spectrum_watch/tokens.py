"""The format of a token file: one bearer token per line, and optionally `#` and its name."""

import hashlib
import re
from pathlib import Path
from typing import NamedTuple

MAX_NAME_LENGTH = 100
MIN_TOKEN_LENGTH = 22
"""128 bits in base64."""
MIN_DISTINCT_COUNT = 8
"""Refuses a separator line or a placeholder, such as `------` or `xxxxxx`, of any length."""
_TOKEN_SYNTAX = re.compile(r"[A-Za-z0-9._~+/-]+=*")
"""The `b64token` of RFC 6750."""


class TokenFile(NamedTuple):
    names: dict[str, str]
    """Each valid token, with the comment on its line."""
    problems: list[str]
    """Why each other line grants nothing. They quote nothing from the file."""


def read_token_file(path: Path) -> TokenFile:
    """Judge each line alone, so that a bad one neither grants access nor affects the others."""
    tokens = TokenFile({}, [])
    try:
        text = path.read_text(encoding="utf-8-sig", errors="replace")
    except FileNotFoundError:
        return tokens
    except OSError as error:
        return TokenFile({}, [f"{path} cannot be read: {error.strerror}"])
    for line_number, line in enumerate(text.split("\n"), 1):
        token, _, name = map(str.strip, line.partition("#"))
        if not token:
            continue
        defect = "repeats an earlier line" if token in tokens.names else find_token_defect(token)
        if defect:
            tokens.problems.append(f"{path}, line {line_number}: the token {defect}")
        else:
            tokens.names[token] = name
    return tokens


def find_token_defect(token: str) -> str | None:
    """Return why `token` is invalid, as a predicate of "the token"."""
    if not _TOKEN_SYNTAX.fullmatch(token):
        return "may have only ASCII letters, digits, `-._~+/` and trailing `=`, saved as UTF-8"
    if len(token) < MIN_TOKEN_LENGTH or len(set(token)) < MIN_DISTINCT_COUNT:
        return (
            f"needs at least {MIN_TOKEN_LENGTH} characters, {MIN_DISTINCT_COUNT} of them distinct; "
            "create one with `openssl rand -hex 32`"
        )
    return None


def hash_token(token: str) -> str:
    """A token has at least 128 random bits, so it needs neither a salt nor a slow hash."""
    return hashlib.sha256(token.encode()).hexdigest()
