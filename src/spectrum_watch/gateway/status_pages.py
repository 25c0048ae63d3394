"""Joins the pages in which one coordinator's statuses describe a large fleet. No I/O."""

from typing import Any

from msgspec.structs import replace

from spectrum_watch.configuration import Role
from spectrum_watch.protocol.control import PAGED_FIELDS, CoordinatorStatus


class StatusPages:
    def __init__(self) -> None:
        self._pages: dict[int, CoordinatorStatus] = {}
        self._tables: dict[str, dict[Any, Any]] = {name: {} for name in PAGED_FIELDS}
        self._server_names: list[str] = []

    def merge_status(self, status: CoordinatorStatus) -> CoordinatorStatus:
        """Return `status` with the latest copy of every page. The next call modifies its tables."""
        previous, self._pages[status.page_index] = self._pages.get(status.page_index), status
        if self._pages.keys() == {0}:  # The fleet may have no other page.
            return status
        for name in self._server_names:  # Every page has the servers' counters.
            del self._tables["fleet_counters"][name]
        self._server_names = [x for x in status.fleet_counters if not x.startswith(Role.RECEIVER)]
        for name, table in self._tables.items():
            entries = getattr(status, name)
            for key in getattr(previous, name).keys() - entries if previous else ():
                table.pop(key, None)
            table |= entries
        return replace(status, **self._tables)
