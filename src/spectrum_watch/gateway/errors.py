"""The gateway's retryable failure."""


class UnavailableError(Exception):
    """This gateway cannot answer now, but it or another may later. Sent as HTTP status 503."""
