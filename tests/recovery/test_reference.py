import numpy as np
import pytest

from spectrum_watch.errors import InputError
from spectrum_watch.recovery.reference import Reference, ReferenceResult
from spectrum_watch.recovery.statistics import compute_threshold
from spectrum_watch.simulation.scenarios import RadioArray, Scenario
from tests.recovery.support import Band, compute_scores


def run_textbook_somp(band, frame):
    support = []
    while len(support) < band.shape.max_support_size:
        scores = compute_scores(band.matrices, frame, support)
        if scores.max() < compute_threshold(band.shape, len(frame)):
            break
        support.append(int(scores.argmax()))
    return tuple(sorted(support))


def test_equals_textbook_somp_at_the_detection_limit(band):
    frames, truths = zip(*(band.create_frame(seed, 7, (0, 12)) for seed in range(12)), strict=True)
    actual = [result.channels for result in band.reference.run(np.array(frames))]
    assert actual == [run_textbook_somp(band, frame) for frame in frames]
    assert all(set(channels) <= set(truth) for channels, truth in zip(actual, truths, strict=True))
    assert actual != list(truths), "no channel was under the detection limit"


def test_invalid_and_masked_receivers_do_not_count(band):
    frames = np.array([band.create_frame(seed, 7, (0, 12))[0] for seed in range(8)])
    expected = Reference(band.matrices[:40]).run(frames[:, :40])
    frames[:, 40:44, 0], frames[:, 44:48, 1], frames[:, 48:52] = np.nan, np.inf, 0
    assert band.reference.run(frames, np.tile(np.arange(64) < 52, (8, 1))) == expected


def test_repeated_measurements_do_not_prolong_a_burst(band):
    burst, channels = band.create_frame(0, 2, (25, 25))
    idle, _ = band.create_frame(1, 0, (0, 0))
    idle[:30] = burst[:30]
    frames = np.array([burst, idle])
    assert [result.channels for result in band.reference.run(frames)] == [channels, channels]
    assert [result.channels for result in band.reference.run_consecutive(frames)] == [channels, ()]


@pytest.mark.parametrize("receiver_count", [32, 100, 200])
@pytest.mark.parametrize(("name", "expected"), [("over-full", True), ("limit-20", False)])
def test_status_of_a_band_with_unlisted_emitters(name, expected, receiver_count):
    radios = RadioArray(Scenario(name, seed=2), range(receiver_count))
    frames = np.array([radios.generate_measurements(frame) for frame in range(10)])
    results = Reference(radios.matrices, thread_count=2).run_consecutive(frames)
    assert [result.saturated for result in results[2:]] == [expected] * 8


def test_frame_without_contributors_is_empty(band):
    results = band.reference.run(np.zeros((1, 64, 32), np.float32))
    assert results == [ReferenceResult((), saturated=False)]


@pytest.mark.parametrize("kind", ["binary", "filtered"])
def test_correlated_rows_give_no_false_channel(kind):
    band = Band(100, 32, 256, kind)
    frame, truth = band.create_frame(0, 3, (25, 25))
    assert band.reference.run(frame[None])[0].channels == truth


def test_bad_input_names_the_cause(band):
    with pytest.raises(InputError, match=r"must be \(64, 32\)"):
        band.reference.run(np.ones((1, 63, 32), np.float32))
    matrices = band.matrices.copy()
    matrices[5, :, 7] = 0
    with pytest.raises(InputError, match="receiver 5: column 7"):
        Reference(matrices)
