"""What earlier releases issued for their records, as facts that a migration supplies.

Clients hold those alerts and ids, and logged actions name the ids, so they are not derived again.
"""

import sqlite3
from collections.abc import Callable
from typing import NamedTuple

import msgspec

from spectrum_watch.gateway.history.blocks import Key
from spectrum_watch.gateway.history.detector import Violation
from spectrum_watch.gateway.history.level_indexer import AreaClaim
from spectrum_watch.gateway.history.sites import SiteListConverter
from spectrum_watch.gateway.worker import LogReader
from spectrum_watch.protocol.records import MapRecord


class ImportedAlert(NamedTuple):
    key: Key
    violation: Violation
    earliest_frame: int | None
    """The first frame in which its run can have started, if unobserved frames precede it."""


class ImportedId(NamedTuple):
    key: Key
    channel: int
    frame: int
    is_hopping: bool
    end_frame: int
    is_merged: bool
    """Whether its incident has become part of one with another id."""
    delivery_key: Key


class RecordFacts(msgspec.Struct, array_like=True):
    alerts: list[ImportedAlert] = []
    claims: list[AreaClaim] = []
    ids: list[ImportedId] = []
    """The incident ids that were issued, queued for the webhook again, or acted on."""


class Migration(NamedTuple):
    convert_site_list: SiteListConverter
    read_facts: Callable[[LogReader, sqlite3.Connection, list[MapRecord]], list[RecordFacts]]
    """Returns the facts of a batch's leading records that an earlier release can have served.

    The connection is the index, which has the batch's sites. A short result ends the migration.
    """
