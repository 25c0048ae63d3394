import signal
import subprocess
import sys
from itertools import islice

import pytest

from spectrum_watch.api import Fleet
from spectrum_watch.client.subscriber import GatewayUnavailableError, Subscriber
from spectrum_watch.errors import InputError
from spectrum_watch.protocol.records import Status
from tests.gateway.mock_cluster import FIRST_FRAME, MockCluster


def take_frames(maps, count):
    return [item.frame - FIRST_FRAME for item in islice(maps, count)]


def test_stream_resumes_exactly_across_frozen_and_stopped_gateways(tmp_path):
    with MockCluster(tmp_path) as mock, Subscriber(mock.urls) as subscriber:
        for index in range(6000):
            mock.log.append([index % 64])
        mock.start_gateways(0, 1)
        maps = subscriber.stream_maps(0)
        assert take_frames(maps, 6000) == list(range(6000))

        mock.gateways[0].send_signal(signal.SIGSTOP)
        mock.log.append(status=Status.INSUFFICIENT, frame_count=200)
        assert take_frames(maps, 200) == list(range(6000, 6200))

        mock.gateways[0].send_signal(signal.SIGCONT)
        mock.gateways[1].terminate()
        assert mock.gateways[1].wait(10) == 0
        mock.holders[0].is_frozen = mock.holders[2].is_frozen = True
        mock.log.append([7, 9])
        last = next(maps)
        assert (last.frame, last.channels, last.scores) == (
            FIRST_FRAME + 6200,
            [7, 9],
            [10.7, 10.9],
        )
        assert last.hash == mock.log.hashes[-1].hex()

        pages = subscriber.get_maps(FIRST_FRAME + 5, FIRST_FRAME + 6201)
        assert take_frames(pages, None) == list(range(5, 6201))
        assert pages[-1] == last
        assert subscriber.get_status().last_saved_frame == last.frame
        with pytest.raises(InputError, match="not a gateway of this client's version"):
            subscriber.get_object("/v1/status", Fleet)
        with pytest.raises(InputError, match="from_frame"):
            next(subscriber.stream_maps(-1))

        mock.gateways[0].kill()
        with pytest.raises(GatewayUnavailableError, match=mock.urls[1]):
            Subscriber(mock.urls, retry_timeout_s=0).get_status()


@pytest.mark.parametrize("urls", [[], "http://127.0.0.1:1", ["127.0.0.1:1"]])
def test_malformed_urls_are_refused(urls):
    with pytest.raises(InputError, match="urls"):
        Subscriber(urls)


def test_token_is_not_sent_unencrypted():
    with pytest.raises(InputError, match="https"):
        Subscriber(["http://gateway.invalid:1"], token="secret")


def test_import_loads_no_server_library():
    program = (
        "import sys, spectrum_watch.client.subscriber\n"
        "assert not {'numba', 'fastapi', 'numpy'} & set(sys.modules)"
    )
    subprocess.run([sys.executable, "-c", program], check=True)
