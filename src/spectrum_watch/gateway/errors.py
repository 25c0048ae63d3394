"""The gateway's retryable failures."""


class UnavailableError(Exception):
    """This gateway cannot answer now, but it or another may later. Sent as HTTP status 503."""


class LaggingIndexError(UnavailableError):
    """The answer depends on saved frames that the index does not have yet."""


class CorruptIndexError(UnavailableError):
    """The derived index is damaged, or belongs to another log, and must be rebuilt."""
