"""Loads a licence register through a `Subscriber` that has an admin token."""

import msgspec

from spectrum_watch.api import LicenceLoad, LicenceRefusal, RegisterChoices
from spectrum_watch.client.subscriber import RequestRefusedError, Subscriber
from spectrum_watch.errors import InputError

LOAD_TIMEOUT_S = 600.0


class RegisterRefusedError(InputError):
    """A gateway refused a register. Each of `refusal.terms` with a `problem` needs a choice."""

    def __init__(self, refusal: LicenceRefusal) -> None:
        super().__init__(refusal.detail)
        self.refusal = refusal


def load_licences(
    subscriber: Subscriber,
    content: bytes,
    choices: RegisterChoices | None = None,
    *,
    dry_run: bool = False,
    allow_empty: bool = False,
    forget_choices: bool = False,
) -> LicenceLoad:
    """Replace all licences with those of the CSV file `content`, as `PUT /v1/licences` does."""
    parameters = {
        "choices": msgspec.json.encode(choices or RegisterChoices()).decode(),
        "dry_run": dry_run,
        "allow_empty": allow_empty,
        "forget_choices": forget_choices,
    }
    try:
        response = subscriber.open_response(
            "PUT",
            "/v1/licences",
            parameters,
            content=content,
            timeout_s=LOAD_TIMEOUT_S,
            stream=False,
        )
    except RequestRefusedError as error:
        try:
            refusal = msgspec.json.decode(error.body, type=LicenceRefusal)
        except msgspec.DecodeError:
            raise error from None
        raise RegisterRefusedError(refusal) from None
    return msgspec.json.decode(response.content, type=LicenceLoad)
