"""A fleet of radios and a subscriber that use only what the manual of release 0.1.0 describes.

`rehearse_upgrade.py` runs this file with an earlier release's interpreter, and with this one's.
"""

import sys
import time
from pathlib import Path

import numpy as np

from spectrum_watch.client.radio import Radio
from spectrum_watch.client.subscriber import Subscriber
from spectrum_watch.configuration import Cluster

RECEIVER_COUNT, CHANNEL_COUNT, PROJECTION_COUNT, FRAME_PERIOD_MS = 32, 256, 32, 50


def list_active_channels(frame):
    return [5, 100] if frame % 40 < 10 else [5]


def run_radios(directory):
    """Print the first frame, and send until the process is terminated."""
    cluster, shape = (
        Cluster.load(Path(directory)),
        (RECEIVER_COUNT, PROJECTION_COUNT, CHANNEL_COUNT),
    )
    random = np.random.default_rng(1)
    matrices = random.standard_normal(shape, np.float32)
    radios = [Radio(cluster, number, matrix) for number, matrix in enumerate(matrices)]
    while not all(is_ready(radio) for radio in radios):
        for radio in radios:
            radio.poll()
    frame = int(time.time() * 1000) // FRAME_PERIOD_MS
    print(frame, flush=True)
    while True:
        time.sleep(max((frame + 1) * FRAME_PERIOD_MS / 1000 - time.time(), 0))
        signals = 10 * matrices[:, :, list_active_channels(frame)].sum(axis=2)
        measurements = signals + random.standard_normal(shape[:2], np.float32)
        for radio, values in zip(radios, measurements, strict=True):
            radio.send(frame, values)
        frame += 1


def is_ready(radio):
    try:
        radio.wait_until_ready(timeout_s=0.1)
    except TimeoutError:
        return False
    return True


def run_subscriber(*urls):
    with Subscriber(list(urls), retry_timeout_s=300) as subscriber:
        for item in subscriber.stream_maps():
            print(item.frame, item.status, flush=True)


if __name__ == "__main__":
    {"radios": run_radios, "subscriber": run_subscriber}[sys.argv[1]](*sys.argv[2:])
