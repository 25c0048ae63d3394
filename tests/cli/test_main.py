"""What every command shares: help, the version, and durations."""

import subprocess
import sys
from importlib.metadata import version

import pytest
from typer.testing import CliRunner

from spectrum_watch.cli.application import create_app
from spectrum_watch.cli.options import count_frames, parse_radios
from spectrum_watch.configuration import Band
from spectrum_watch.errors import InputError


def list_commands(application, *prefix):
    for command in application.registered_commands:
        yield *prefix, command.name or command.callback.__name__
    for group in application.registered_groups:
        yield from list_commands(group.typer_instance, *prefix, group.name)


@pytest.mark.parametrize("command", list(list_commands(create_app())), ids=" ".join)
def test_help_is_printed(command):
    result = CliRunner().invoke(create_app(command[0]), [*command, "--help"])
    assert result.exit_code == 0
    assert "Usage" in result.stdout


@pytest.mark.parametrize(
    ("arguments", "unexpected_modules"),
    [
        (["--help"], {"numpy", "numba", "scipy", "fastapi"}),
        (["node", "missing", "receiver-0"], {"typer", "httpx", "rich"}),
    ],
)
def test_command_imports_only_what_it_needs(arguments, unexpected_modules):
    command = [sys.executable, "-X", "importtime", "-m", "spectrum_watch", *arguments]
    lines = subprocess.run(command, capture_output=True, text=True).stderr.splitlines()
    modules = {line.rpartition("|")[2].strip() for line in lines}
    assert "spectrum_watch.cli.main" in modules
    assert not unexpected_modules & modules


def test_receiver_loads_without_scipy_subpackages():
    program = (
        "import sys; from spectrum_watch.cluster.nodes import Role, load_role; "
        "load_role(Role.RECEIVER); print(*sys.modules)"
    )
    for _ in range(2):  # The first run may compile, which imports all that Numba supports.
        modules = subprocess.check_output([sys.executable, "-c", program], text=True).split()
    assert not {"scipy.linalg", "scipy.special"} & set(modules)


def test_version_is_printed():
    result = CliRunner().invoke(create_app(), ["--version"])
    assert (result.exit_code, result.stdout) == (0, f"spectrum-watch {version('spectrum-watch')}\n")


@pytest.mark.parametrize(("duration_s", "expected"), [(1e-9, 1), (0.07, 7), (0.071, 8), (60, 6000)])
def test_duration_is_rounded_up_to_frames(duration_s, expected):
    assert count_frames(duration_s, Band()) == expected


def test_radio_range_is_inclusive_and_within_the_roster():
    assert parse_radios("3-39", 40) == range(3, 40)
    for text in ("3-40", "5-3", "7", "-1-3"):
        with pytest.raises(InputError, match="FIRST-LAST within 0-39"):
            parse_radios(text, 40)
