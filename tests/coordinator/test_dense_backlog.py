"""A small fleet's backlog should get covariance maps, although SOMP hands no frame over."""

from functools import cache

import numpy as np
import pytest

from spectrum_watch.configuration import Band
from spectrum_watch.protocol.records import Method
from spectrum_watch.recovery.covariance.profile import MEMORY_FRAME_COUNT
from spectrum_watch.recovery.pursuit import LocalPursuit
from tests.coordinator import scripted_fleet
from tests.coordinator.test_lasting_defects import restart_coordinator

RECEIVER_COUNT = 32
BAND = Band(channel_count=512, projection_count=32, frame_period_ms=10)
CARRIERS = np.arange(5, 485, 6)


@pytest.mark.xfail(strict=True, reason="journal/decisions/fusion/covariance-local-steps.md")
def test_frames_in_a_backlog_get_covariance_maps_when_the_band_becomes_dense(monkeypatch):
    generator = np.random.default_rng(0)
    matrices = generator.standard_normal((RECEIVER_COUNT, 32, 512), np.float32) / 32**0.5
    gains = 10 ** (generator.normal(20, 12, (RECEIVER_COUNT, len(CARRIERS))) / 20)
    gains *= 10 ** generator.uniform(0, 1, len(CARRIERS))
    pursuits, first_dense_frame = list(map(LocalPursuit, matrices)), np.inf

    @cache
    def generate_measurements(frame):
        random = np.random.default_rng(frame)
        amplitudes = gains * random.standard_normal(gains.shape)
        amplitudes[:, 1:] *= frame >= first_dense_frame
        values = (matrices[:, :, CARRIERS] @ amplitudes[..., None])[..., 0]
        return (values + random.standard_normal(values.shape)).astype("<f4")

    def compute_payload(number, frame, query):
        return pursuits[number].answer_query(query, generate_measurements(frame)[number].tobytes())

    monkeypatch.setattr(scripted_fleet, "compute_payload", compute_payload)
    cluster = scripted_fleet.ScriptedCluster(RECEIVER_COUNT, band=BAND)
    cluster.get_channel = lambda frame: frame
    cluster.delays_s = dict.fromkeys(range(RECEIVER_COUNT), 0.03)
    first_dense_frame = cluster.current_frame + 20
    restart_coordinator(cluster, downtime_s=4)
    cluster.run_for(3)
    frames = range(first_dense_frame, first_dense_frame + 380)
    records = [record for record in cluster.observer.records if record.frame in frames]
    assert len(records) == len(frames)
    assert all(set(record.channels) <= set(CARRIERS) for record in records)
    # The first results teach the profile, as they do without a backlog.
    assert sum(record.method is Method.SOMP for record in records) <= 1.5 * MEMORY_FRAME_COUNT
