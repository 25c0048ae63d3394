"""The times of the site edits that a gateway has seen, which outlast its restart.

The file dates only entries that `cluster.toml` still has, so an outdated or copied one cannot
restore a site. A missing or damaged one is empty.
"""

import logging
from pathlib import Path

import msgspec

from spectrum_watch.formats.sites import Site

FILE_NAME = "site-edits.json"

logger = logging.getLogger(__name__)


class SiteEditTimes:
    def __init__(self, data_directory: Path) -> None:
        self._path = data_directory / FILE_NAME
        self._edits: dict[int, tuple[Site, float]] = {}
        """By receiver id, the edited site and the edit's Unix time."""

    def load_times(self, sites: list[Site]) -> dict[int, float]:
        """Return the Unix times of the edits that `sites` still has, and delete the others."""
        try:
            data = self._path.read_bytes()
            self._edits = msgspec.json.decode(data, type=dict[int, tuple[Site, float]])
        except FileNotFoundError:
            return {}
        except (OSError, ValueError, msgspec.DecodeError) as error:
            logger.warning("ignored %s: %s", self._path, error)
        current = dict(enumerate(sites))
        self._write_edits(
            {number: edit for number, edit in self._edits.items() if current.get(number) == edit[0]}
        )
        return {number: unix_time for number, (_, unix_time) in self._edits.items()}

    def add_edit(self, previous: list[Site], sites: list[Site], unix_time: float) -> None:
        pairs = enumerate(zip(previous, sites, strict=False))
        edits = {number: (site, unix_time) for number, (old, site) in pairs if site != old}
        self._write_edits(self._edits | edits)

    def _write_edits(self, edits: dict[int, tuple[Site, float]]) -> None:
        self._edits = edits
        try:  # An fsync would block the event loop that streams maps.
            self._path.write_bytes(msgspec.json.encode(edits))
        except OSError as error:
            logger.warning("cannot store the times of site edits in %s: %s", self._path, error)
