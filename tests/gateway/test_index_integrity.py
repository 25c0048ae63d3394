"""A damaged or lagging index gives no wrong answer, and an intact one is kept."""

import json
import random
import resource
import sqlite3
from contextlib import closing

import pytest

from spectrum_watch.gateway.errors import CorruptIndexError, LaggingIndexError, UnavailableError
from spectrum_watch.gateway.history import database, indexer
from spectrum_watch.gateway.history.emissions import read_emissions
from spectrum_watch.gateway.history.levels import read_origin
from tests.gateway.mock_cluster import FIRST_FRAME, MockCluster
from tests.gateway.test_history import build_index
from tests.gateway.test_http import ADMIN, LICENCES, create_client, get_when_available
from tests.gateway.test_incidents import create_log


def dump_rows(path):
    with closing(sqlite3.connect(path)) as connection:
        # `iterdump` fails if a flipped bit turns a table's SQL text into an equal BLOB.
        query = "SELECT CAST(name AS TEXT) FROM sqlite_master WHERE CAST(type AS TEXT) = 'table'"
        return {
            name: list(map(repr, connection.execute(f'SELECT * FROM "{name}"')))
            for (name,) in connection.execute(query).fetchall()
        }


def test_every_flipped_bit_is_detected_or_harmless(tmp_path):
    log, generator, path = create_log(), random.Random(1), tmp_path / database.FILE_NAME
    for offset in range(300):
        log.append([offset % 7 * 2])
    reader = build_index(log, tmp_path)
    expected, original, detected_count = dump_rows(path), path.read_bytes(), 0
    offsets = [offset for offset, value in enumerate(original) if value]
    for offset in [*range(100), *generator.sample(offsets, 150)]:
        data = bytearray(original)
        data[offset] ^= 1 << generator.randrange(8)
        database.delete_index(tmp_path)
        path.write_bytes(data)
        try:
            with closing(indexer.follow_log(reader, False, True)) as progress:
                next(progress)
        except CorruptIndexError:
            detected_count += 1
        else:
            assert dump_rows(path) == expected, offset
    assert detected_count > 100


def test_gateway_rebuilds_an_index_with_a_changed_row(tmp_path):
    with MockCluster(tmp_path) as mock, create_client(mock.urls[0]) as client:
        mock.start_gateways(0)
        client.put("/v1/licences", content=LICENCES, headers=ADMIN).raise_for_status()
        mock.log.append([9])
        expected = get_when_available(client, "/v1/incidents", from_frame=FIRST_FRAME + 1)
        mock.gateways[0].kill()
        mock.gateways[0].wait()
        with closing(sqlite3.connect(tmp_path / "data/gateway-0" / database.FILE_NAME)) as index:
            index.executescript("UPDATE incidents SET state = 'nev'")
        mock.start_gateways(0)
        page = get_when_available(client, "/v1/incidents")
        assert page["incidents"] == expected["incidents"] != []


def test_descriptor_shortage_is_not_damage(tmp_path):
    reader, limits = build_index(create_log(), tmp_path), resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (0, limits[1]))
    try:
        with pytest.raises(UnavailableError) as failure:
            database.verify_index(reader)
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)
    assert failure.type is UnavailableError


def test_lagging_index_does_not_describe_an_emission_that_it_has_in_part(tmp_path):
    log, frames = create_log(), range(FIRST_FRAME, FIRST_FRAME + 2)
    log.append([5, 9])
    log.append([9])
    reader = build_index(log, tmp_path)
    for offset in range(500):
        log.append([9] * (offset < 100))
    assert len(json.loads(read_emissions(reader, frames, range(6), 1, None, 9))["emissions"]) == 1
    with pytest.raises(LaggingIndexError):
        read_emissions(reader, frames, range(64), 1, None, 9)
    with pytest.raises(LaggingIndexError):
        read_origin(reader, frames, range(64))
