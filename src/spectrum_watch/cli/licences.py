"""Loads and lists the licences."""

import shlex
import sys
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Annotated, Any

import typer

from spectrum_watch.api import LicenceList, LicenceLoad, LicenceRefusal, RegisterChoices
from spectrum_watch.api.licences import IGNORE, UNRECOGNIZED_PROBLEM, RegisterTerm
from spectrum_watch.cli import parsing, tables
from spectrum_watch.cli.options import JsonOption, print_json
from spectrum_watch.cli.queries import QUERY_TIMEOUT_S, inject_subscriber
from spectrum_watch.client.licences import RegisterRefusedError, load_licences
from spectrum_watch.client.subscriber import Subscriber
from spectrum_watch.errors import InputError

licences = typer.Typer(help="Load and list the licences.", no_args_is_help=True)


def _declare_choice(name: str, metavar: str, description: str) -> Any:
    panel = "Choices (repeatable; saved, and reused for the same header)"
    return typer.Option(name, metavar=metavar, help=description, rich_help_panel=panel)


@licences.command("load")
@inject_subscriber("admin")
def load_register(
    subscriber: Subscriber,
    path: Annotated[Path, typer.Argument(help="A licence CSV file.", show_default=False)],
    columns: Annotated[
        list[str] | None,
        _declare_choice("--column", "NAME=FIELD", "Read a column as, say, 'valid until'."),
    ] = None,
    ignored_columns: Annotated[
        list[str] | None, _declare_choice("--ignore-column", "NAME", "Do not read a column.")
    ] = None,
    statuses: Annotated[
        list[str] | None,
        _declare_choice("--status", "TEXT=STATUS", "Read a status as, say, 'cancelled'."),
    ] = None,
    empty_values: Annotated[
        list[str] | None,
        _declare_choice("--empty-value", "TEXT", "Read a placeholder date as an empty cell."),
    ] = None,
    literal_dates: Annotated[
        list[str] | None,
        _declare_choice("--literal-date", "TEXT", "Read a placeholder date as that date."),
    ] = None,
    forget_choices: Annotated[
        bool, typer.Option("--forget-choices", help="Do not reuse the choices of earlier loads.")
    ] = False,
    dry_run: Annotated[
        bool, typer.Option("--dry-run", help="Read the file, but save nothing.")
    ] = False,
    allow_empty: Annotated[
        bool, typer.Option("--allow-empty", help="Accept a file that removes every licence.")
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """Replace all licences with those of a CSV file. Needs an admin token."""
    from spectrum_watch.formats.licences import MAX_FILE_BYTES

    choices = RegisterChoices(
        _collect_meanings(_split_pairs("--column", columns), _pair_all(ignored_columns, IGNORE)),
        _collect_meanings(_split_pairs("--status", statuses)),
        _collect_meanings(_pair_all(empty_values, "empty"), _pair_all(literal_dates, "date")),
    )
    with path.open("rb") as file:
        content = file.read(MAX_FILE_BYTES + 1)
    if len(content) > MAX_FILE_BYTES:
        raise InputError(f"{path} exceeds the limit of {MAX_FILE_BYTES} bytes")
    try:
        report = load_licences(
            subscriber,
            content,
            choices,
            dry_run=dry_run,
            allow_empty=allow_empty,
            forget_choices=forget_choices,
        )
    except RegisterRefusedError as error:
        raise InputError("\n".join(_describe_refusal(error.refusal))) from None
    _print_notices(report)
    if as_json:
        print_json(report)
    elif dry_run:
        print(f"{report.licence_count:,} licences would apply. Nothing was saved.")
    else:
        print(f"{report.licence_count:,} licences apply from frame {report.frame} ({report.time}).")


def _split_pairs(option: str, values: list[str] | None) -> Iterator[tuple[str, str]]:
    """A text can contain `=`, but a meaning cannot."""
    for value in values or ():
        text, _, meaning = value.rpartition("=")
        if not (text and meaning):
            raise InputError(f"{option} needs a text, '=' and its meaning; got {value!r}")
        yield text, meaning


def _pair_all(texts: list[str] | None, meaning: str) -> Iterator[tuple[str, str]]:
    return ((text, meaning) for text in texts or ())


def _collect_meanings(*groups: Iterable[tuple[str, str]]) -> dict[str, Any]:
    meanings: dict[str, str] = {}
    for text, meaning in (pair for group in groups for pair in group):
        if meanings.setdefault(text, meaning) != meaning:
            raise InputError(f"{text!r} is given two meanings: {meanings[text]!r} and {meaning!r}")
    return meanings


def _format_option(term: RegisterTerm, meaning: str) -> str:
    if term.kind == "placeholder":
        return shlex.join(["--empty-value" if meaning == "empty" else "--literal-date", term.text])
    if meaning == IGNORE:
        return shlex.join(["--ignore-column", term.text])
    return shlex.join([f"--{term.kind}", f"{term.text}={meaning}"])


def _describe_refusal(refusal: LicenceRefusal) -> Iterator[str]:
    if refusal.is_empty:
        yield f"{refusal.problem}; to remove every licence, give --allow-empty"
        return
    if not (terms := [term for term in refusal.terms if term.problem]):
        yield refusal.problem
        return
    yield "nothing was loaded; repeat the command with one more option for each of these"
    meanings = {
        "column": ("FIELD", IGNORE),
        "status": ("active", "cancelled"),
        "placeholder": ("empty", "date"),
    }
    for term in terms:
        yield f"  {term.describe_problem()}"
        yield "      " + "  or  ".join(_format_option(term, item) for item in meanings[term.kind])
    if any(term.kind == "column" for term in terms):
        fields = dict.fromkeys(name.partition(" (")[0] for name in refusal.meanings["column"])
        yield "FIELD is one of: " + ", ".join(name for name in fields if name != IGNORE) + "."
        yield "Add the unit if neither the header nor the cells have it, as in 'NAME=low (MHz)'."
    if any(term.kind == "placeholder" and term.text.isalpha() for term in terms):
        yield "If a column's words, such as yes and no, are statuses, give --column NAME=status."
    if len(unrecognized := [term for term in terms if term.problem == UNRECOGNIZED_PROBLEM]) > 1:
        yield "To ignore the unrecognized columns, after removing those that describe a licence:"
        yield "      " + " ".join(_format_option(term, IGNORE) for term in unrecognized)


def _print_notices(report: LicenceLoad) -> None:
    reused: dict[str | None, list[str]] = {}
    for term in report.terms:
        if term.is_reused and term.meaning:
            reused.setdefault(term.author, []).append(_format_option(term, term.meaning))
    lines = [f"reused the choices of {name!r}: {' '.join(items)}" for name, items in reused.items()]
    for line in (*lines, *(f"warning: {warning}" for warning in report.warnings)):
        print(tables.replace_unprintable(line), file=sys.stderr)


@licences.command("list")
@inject_subscriber()
def list_licences(
    subscriber: Subscriber,
    search: Annotated[str | None, typer.Option(help="Words in the id or the holder.")] = None,
    frequency: Annotated[
        str | None, typer.Option(help="Only licences in the channel of, say, 433.92MHz.")
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """List the licences that were loaded last."""
    query = {"search": search, "frequency_hz": parsing.parse_frequency(frequency)}
    table = subscriber.get_object("/v1/licences", LicenceList, query, timeout_s=QUERY_TIMEOUT_S)
    if as_json:
        print_json(table)
    elif table.licences:
        tables.print_licences(table.licences)
    else:
        print("No licence matches." if search or frequency else "No licence is loaded.")
    if table.choices and not as_json:
        print("\nThe file was read with these choices:")
        rows = ((item.kind, item.text, item.meaning, item.author) for item in table.choices)
        tables.print_table(("Kind", "Text", "Meaning", "Chosen by"), rows)
