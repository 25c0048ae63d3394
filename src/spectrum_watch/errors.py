"""The two kinds of error that are not bugs: a user's bad input and a peer's bad message."""


class InputError(ValueError):
    """A file, option or request from a user is malformed or exceeds a limit."""


class ProtocolError(ValueError):
    """A peer sent a message that is malformed or not allowed in the current state."""
