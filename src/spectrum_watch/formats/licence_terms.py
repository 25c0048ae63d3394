"""Records the meaning of each term of a register: recognized, chosen by an operator, or unknown."""

from collections.abc import Iterable

from msgspec.structs import replace

from spectrum_watch.api import RegisterChoices, RegisterTerm, SavedChoice, TermKind
from spectrum_watch.errors import InputError

MAX_TEXT_LENGTH = 256


def qualify_value(column_name: str, text: str) -> str:
    return f"{column_name}: {text}"


class RegisterError(InputError):
    """A register is refused. `terms` are as far as it was read."""

    def __init__(self, problem: str, terms: list[RegisterTerm]) -> None:
        super().__init__(problem, terms)  # Pickle repeats the call with these arguments.
        self.problem, self.terms = problem, terms

    def __str__(self) -> str:
        return self.problem


class Glossary:
    """The choices that apply to one file, and the terms found in it. Case does not matter."""

    def __init__(self, stated: RegisterChoices, author: str) -> None:
        groups: dict[TermKind, Iterable[tuple[str, str]]] = {
            "column": stated.columns.items(),
            "status": stated.statuses.items(),
            "placeholder": stated.placeholders.items(),
        }
        self.choices: dict[tuple[TermKind, str], SavedChoice] = {}
        for kind, pairs in groups.items():
            for text, meaning in pairs:
                choice = SavedChoice(kind, " ".join(text.split()), meaning.strip(), author)
                if max(len(text), len(meaning)) > MAX_TEXT_LENGTH:
                    raise InputError(
                        f"the choice for {text[:80]!r} exceeds {MAX_TEXT_LENGTH} characters"
                    )
                first = self.choices.setdefault((kind, choice.text.lower()), choice)
                if first.meaning != choice.meaning:
                    raise InputError(f"{kind} {choice.text!r} has two different choices")
        self._stated_keys = set(self.choices)
        self._terms: dict[tuple[TermKind, str], RegisterTerm] = {}

    def reuse_choices(self, saved: Iterable[SavedChoice]) -> None:
        """Add the choices of an earlier load, except those that are stated again."""
        self.choices = {(item.kind, item.text.lower()): item for item in saved} | self.choices

    def get_meanings(self, kind: TermKind) -> dict[str, str]:
        """Return the chosen meanings by lower-case text."""
        return {key[1]: item.meaning for key, item in self.choices.items() if item.kind == kind}

    def add_term(
        self, kind: TermKind, text: str, line: int, recognized: str | None, problem: str
    ) -> RegisterTerm:
        """Return the term, which has `problem` without a choice or a `recognized` meaning."""
        if (key := (kind, text.lower())) not in self._terms:
            term = self._terms[key] = RegisterTerm(kind, text, line, meaning=recognized)
            if choice := self.choices.get(key):
                term.meaning, term.author = choice.meaning, choice.author
                term.is_reused = key not in self._stated_keys
            elif recognized is None:
                term.problem = problem
        return self._terms[key]

    def bind_value(self, kind: TermKind, text: str, column_name: str, is_ambiguous: bool) -> str:
        """Return the term text of a value in a column, and record that column in its choice.

        The text is qualified by `column_name` if a choice names that column, if the value's saved
        choice was made for other columns, or if it has none and `is_ambiguous`.
        """
        key, column = (kind, text.lower()), column_name.lower()
        qualified = qualify_value(column_name, text)
        if (kind, qualified.lower()) in self.choices:
            return qualified
        choice = self.choices.get(key)
        if choice and choice.columns and key not in self._stated_keys:
            return text if column in choice.columns else qualified
        if is_ambiguous:
            return qualified
        if choice and column not in choice.columns:
            self.choices[key] = replace(choice, columns=(*choice.columns, column))
        return text

    def list_terms(self) -> list[RegisterTerm]:
        return list(self._terms.values())

    def require_meanings(self) -> None:
        """Refuse the file with one line for each term that needs a choice."""
        lines = [term.describe_problem() for term in self._terms.values() if term.problem]
        if lines:
            raise InputError("\n".join(lines))
