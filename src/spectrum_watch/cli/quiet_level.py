"""The `quiet-level` commands. `status` shows the level."""

import math
from typing import Annotated

import msgspec
import typer

from spectrum_watch.api import QuietLevelChange, SavedChange
from spectrum_watch.cli.fleet import ReasonOption, print_change
from spectrum_watch.cli.options import JsonOption
from spectrum_watch.cli.queries import inject_subscriber, send_json
from spectrum_watch.client.subscriber import Subscriber
from spectrum_watch.errors import InputError

quiet_level = typer.Typer(
    help="Set the residual level of an empty band. Maps 10 dB above it are saturated.",
    no_args_is_help=True,
)


@quiet_level.command("set", context_settings={"ignore_unknown_options": True})
@inject_subscriber("admin")
def set_quiet_level(
    subscriber: Subscriber,
    level_db: Annotated[
        float, typer.Argument(help="Such as -104.5; dBm if calibrated.", show_default=False)
    ],
    reason: ReasonOption = "",
    as_json: JsonOption = False,
) -> None:
    """Fix the quiet level. Needs an admin token."""
    if not math.isfinite(level_db):  # JSON would have null, which means `learn`.
        raise InputError(f"LEVEL_DB is {level_db}; it must be a finite number")
    _save_change(subscriber, QuietLevelChange(level_db, reason), as_json)


@quiet_level.command("learn")
@inject_subscriber("admin")
def learn_quiet_level(
    subscriber: Subscriber, reason: ReasonOption = "", as_json: JsonOption = False
) -> None:
    """Discard the quiet level, and learn it from the next frames. Needs an admin token."""
    _save_change(subscriber, QuietLevelChange(None, reason), as_json)


def _save_change(subscriber: Subscriber, change: QuietLevelChange, as_json: bool) -> None:
    content = send_json(subscriber, "PUT", "/v1/quiet-level", change)
    print_change(msgspec.json.decode(content, type=SavedChange), as_json)
