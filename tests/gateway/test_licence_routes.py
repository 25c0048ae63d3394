"""Loading and searching a licence table through a real gateway."""

import httpx

from spectrum_watch.gateway.history.licences import PART_BYTES
from tests.gateway.mock_cluster import MockCluster, wait_until

HEADER = "id,holder,frequency (Hz),site\n"


def test_large_table_is_saved_in_parts_searched_and_cleared(tmp_path):
    rows = (f"L{n},Holder {n**5 % 999_983},{101_000_000 + 100 * n},x\n" for n in range(30_000))
    options = {
        "headers": {"authorization": "Bearer admin-token"},
        "trust_env": False,
        "timeout": 60,
    }
    with MockCluster(tmp_path) as mock, httpx.Client(base_url=mock.urls[0], **options) as client:

        def get_json(path, **parameters):
            wait_until(lambda: client.get("/v1/changes").is_success)
            return client.get(path, params=parameters).raise_for_status().json()

        mock.start_gateways(0)
        report = client.put("/v1/licences", content=HEADER + "".join(rows)).json()
        assert (report["licence_count"], report["ignored_columns"]) == (30_000, ["site"])
        *parts, _ = (change.attachment for change in mock.coordinator.changes)
        assert len(parts) > 1 and max(map(len, parts)) < PART_BYTES + 1000
        (change,) = get_json("/v1/changes")["changes"]
        assert (change["frame"], change["author"]) == (report["frame"], "note")
        found = get_json("/v1/licences", search="l2999 HOLDER", frequency_hz=103.1e6, offset=8)
        assert [item["id"] for item in found["licences"]] == ["L29998", "L29999"]
        assert found["total_count"] == 10
        frame = mock.log.append([1, 3, 5]).frame
        alerts = get_json("/v1/alerts", from_frame=frame)["alerts"]
        assert [alert["unlicensed_channels"] for alert in alerts] == [[5]]

        assert "allow_empty" in client.put("/v1/licences", content=HEADER).json()["detail"]
        client.put("/v1/licences?allow_empty=true", content=HEADER).raise_for_status()
        assert get_json("/v1/licences")["licences"] == []
