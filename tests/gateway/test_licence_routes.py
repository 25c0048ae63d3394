"""Loading and searching a licence table through a real gateway."""

import json

import httpx
import pytest

from spectrum_watch.api import Licence, RegisterLayout, SavedChoice
from spectrum_watch.configuration import Band
from spectrum_watch.gateway.history.changes import encode_attachment
from spectrum_watch.gateway.history.licences import (
    PART_BYTES,
    LicenceQuery,
    read_layouts,
    read_licences,
)
from tests.gateway.mock_cluster import (
    ADMIN_TOKEN,
    MemoryLog,
    MockCluster,
    create_configuration,
    wait_until,
)
from tests.gateway.test_history import build_index

HEADER = "id,holder,frequency (Hz),site\n"


def test_large_table_is_saved_in_parts_searched_and_cleared(tmp_path):
    rows = (f"L{n},Holder {n**5 % 999_983},{101_000_000 + 100 * n},x\n" for n in range(30_000))
    options = {
        "headers": {"authorization": f"Bearer {ADMIN_TOKEN}"},
        "trust_env": False,
        "timeout": 60,
    }
    with MockCluster(tmp_path) as mock, httpx.Client(base_url=mock.urls[0], **options) as client:

        def get_json(path, **parameters):
            wait_until(lambda: client.get("/v1/changes").is_success)
            return client.get(path, params=parameters).raise_for_status().json()

        mock.start_gateways(0)
        choices = {"choices": '{"columns": {"site": "ignore"}}'}
        report = client.put("/v1/licences", params=choices, content=HEADER + "".join(rows)).json()
        assert (report["licence_count"], report["ignored_columns"]) == (30_000, ["site"])
        *parts, _ = (change.attachment for change in mock.coordinator.changes)
        assert len(parts) > 1 and max(map(len, parts)) < PART_BYTES + 1000
        (change,) = get_json("/v1/changes")["changes"]
        assert (change["frame"], change["author"]) == (report["frame"], "note")
        found = get_json("/v1/licences", search="l2999 HOLDER", frequency_hz=103.1e6, offset=8)
        assert [item["id"] for item in found["licences"]] == ["L29998", "L29999"]
        assert (found["total_count"], found["choices"][0]["text"]) == (10, "site")
        frame = mock.log.append([1, 3, 5]).frame
        alerts = get_json("/v1/alerts", from_frame=frame)["alerts"]
        assert [alert["unlicensed_channels"] for alert in alerts] == [[5]]

        assert "allow_empty" in client.put("/v1/licences", content=HEADER).json()["detail"]
        client.put("/v1/licences?allow_empty=true", content=HEADER).raise_for_status()
        assert get_json("/v1/licences")["licences"] == []


@pytest.mark.parametrize("edge_hz", [118.1e6, 136.975e6, 140e6])
def test_search_at_a_channel_edge_lists_the_licences_above_it(tmp_path, edge_hz):
    log = MemoryLog(create_configuration(band=Band(118e6, 19e6, 2280)))
    licences = [
        Licence(name, "", edge_hz + offset_hz, edge_hz + offset_hz + 5e3, None, None)
        for name, offset_hz in (("below", -5e3), ("above", 0))
    ]
    log.append(attachments=[encode_attachment(licences=licences)])
    answer = read_licences(build_index(log, tmp_path), log.end_frame, LicenceQuery("", edge_hz))
    assert [item["id"] for item in json.loads(answer)["licences"]] == ["above"]


def test_saved_choices_are_the_same_from_the_index_and_from_the_log(tmp_path):
    log = MemoryLog(create_configuration())
    first_frame = log.end_frame
    old, other, new = (
        RegisterLayout([name], [SavedChoice("column", name, meaning, "note")])
        for name, meaning in (("a", "ignore"), ("b", "ignore"), ("a", "status"))
    )
    attachments = [
        encode_attachment(licences=[], register_layout=layout) for layout in (old, None, other, new)
    ]
    for attachment in (*attachments, attachments[0]):  # A second copy is a no-op.
        log.append(attachments=[attachment])
    reader = build_index(log, tmp_path)
    for frame in range(first_frame, log.end_frame + 1):
        assert read_layouts(reader, range(frame, log.end_frame)) == [new, other]
