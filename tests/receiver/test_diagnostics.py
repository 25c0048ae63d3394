"""Faulty radios are named, and healthy ones are not."""

from functools import cache
from itertools import product

import numpy as np
import pytest

from spectrum_watch.configuration import ReceiverSite
from spectrum_watch.coordinator.radio_faults import find_radio_faults
from spectrum_watch.protocol.ingest import Measurement
from spectrum_watch.receiver.diagnostics import (
    SAMPLE_FRAME_COUNT,
    RadioDiagnostics,
    classify_measurements,
)
from spectrum_watch.receiver.tone_evidence import compute_tone_evidence
from spectrum_watch.recovery.matrix import prepare_matrix
from spectrum_watch.simulation.scenarios import SCENARIOS, RadioArray, Scenario
from tests.peers import generate_matrix
from tests.receiver.ingest_driver import COMMIT_PERIOD_S, IngestDriver

RECEIVER_COUNT = 16
SITES = [ReceiverSite("localhost", 1)] * RECEIVER_COUNT
HEALTHY_SCENARIOS = [name for name, item in SCENARIOS.items() if not item.faulty_receivers]
NOISE = np.random.default_rng(0).standard_normal((SAMPLE_FRAME_COUNT, 64), np.float32)
SINUSOID = np.cos(np.arange(SAMPLE_FRAME_COUNT))[:, None]


@cache
def simulate_fleet(name):
    """Return every receiver's condition, and the last one's matrix and measurements."""
    radios = RadioArray(Scenario(name), range(RECEIVER_COUNT))
    frames = np.array([radios.generate_measurements(8 * n) for n in range(SAMPLE_FRAME_COUNT)])
    conditions = {}
    for number, matrix in enumerate(map(prepare_matrix, radios.matrices)):
        conditions[number] = classify_measurements(matrix, frames[:, number])
    return conditions, matrix, frames[:, -1]


@pytest.mark.parametrize("name", HEALTHY_SCENARIOS)
def test_healthy_fleet_has_no_fault(name):
    assert find_radio_faults(SITES, simulate_fleet(name)[0]) == {}


@pytest.mark.parametrize("name", HEALTHY_SCENARIOS)
def test_few_frames_of_a_healthy_radio_prove_no_fault(name):
    _, matrix, values = simulate_fleet(name)
    for size in 8, 22, 50:
        for start in range(0, len(values) - size, size):
            window = values[start : start + size]
            assert classify_measurements(matrix, window, is_conclusive=True) in (None, "signal")


@pytest.mark.parametrize(("name", "expected_count"), [("co-sited", 0), ("empty", RECEIVER_COUNT)])
def test_traffic_that_fills_eight_projections_is_not_noise(name, expected_count):
    radios = RadioArray(Scenario(name, 0, 8, 128), range(RECEIVER_COUNT))
    frames = np.array([radios.generate_measurements(4 * n) for n in range(SAMPLE_FRAME_COUNT)])
    conditions = [
        classify_measurements(prepare_matrix(matrix), frames[:, number])
        for number, matrix in enumerate(radios.matrices)
    ]
    assert conditions.count("noise_only") == expected_count


def test_no_healthy_radio_is_named_for_a_deaf_one_if_traffic_fills_eight_projections():
    """Too many healthy radios are unclear for the deaf one to stand out in its region."""
    radios = RadioArray(Scenario("mixed", 0, 8, 128), range(RECEIVER_COUNT))
    frames = np.array([radios.generate_measurements(4 * n) for n in range(SAMPLE_FRAME_COUNT)])
    frames[:, 5] = NOISE[:, :8]
    conditions = {
        number: classify_measurements(prepare_matrix(matrix), frames[:, number])
        for number, matrix in enumerate(radios.matrices)
    }
    assert [number for number, item in conditions.items() if item == "noise_only"] == [5]
    assert find_radio_faults(SITES, conditions).keys() <= {5}


def test_burst_is_no_tone():
    assert compute_tone_evidence(np.append(NOISE[:99, 0] / 20, 3)) < 0


@pytest.mark.parametrize("name", ["mixed", "hopping"])
@pytest.mark.parametrize(
    ("kind", "cause", "apply_fault"),
    [
        ("noise_only", "only noise", lambda values, column: NOISE),
        ("spur", "channel 77", lambda values, column: values + 10 * column),
        ("spur", "channel 77", lambda values, column: values + 50 * SINUSOID * column),
        ("dc_offset", "DC offset", lambda values, column: 1e30 * (values + 10 / 8)),
        ("projection_offsets", "DC offsets", lambda values, column: values + 10 * NOISE[0]),
    ],
)
def test_faulty_radio_is_named_with_the_cause(name, kind, cause, apply_fault):
    conditions, matrix, values = simulate_fleet(name)
    condition = classify_measurements(matrix, apply_fault(values, matrix.columns[77]))
    ((receiver_id, fault),) = find_radio_faults(SITES, conditions | {15: condition}).items()
    assert (receiver_id, fault.kind) == (15, kind)
    assert cause in fault.description


@pytest.mark.parametrize(
    ("condition", "fault_count"), [("noise_only", 0), ("spur:5", 0), ("dc_offset", 8)]
)
def test_quiet_region_and_regional_carrier_are_no_faults(condition, fault_count):
    sites = [ReceiverSite("localhost", 1, region=str(number // 8)) for number in range(80)]
    conditions = {number: condition if number < 8 else "signal" for number in range(80)}
    assert len(find_radio_faults(sites, conditions)) == fault_count


def test_condition_follows_the_radio():
    driver, generator, frames = IngestDriver(), np.random.default_rng(0), iter(range(10**5))
    noise = generator.standard_normal((2500, 16))
    signal = noise + generator.standard_normal((2500, 1)) * generate_matrix()[:, 9]
    for expected, measurements in [
        ("signal", signal),
        ("repeated_buffer", signal[[0] * 50]),
        ("invalid_values", 0 * signal[:50]),
        ("dc_offset", signal + 3),
        ("noise_only", noise),
        ("signal", signal),
    ]:
        for batch in measurements.astype("<f4").reshape(-1, 50, 16):
            driver.send_messages(*(Measurement(next(frames), row.tobytes()) for row in batch))
            driver.now += COMMIT_PERIOD_S
            driver.commit()
        assert driver.ingest.radio_condition == expected


def list_conditions(kind, frame_period_ms, receiver_id, fault_duration_s):
    """Return each second's condition beside 20 strong channels. The fault begins after 30 s."""
    generator = np.random.default_rng(receiver_id)
    matrix = generator.standard_normal((64, 512), np.float32) / 8
    prepared, diagnostics = prepare_matrix(matrix), RadioDiagnostics(receiver_id, frame_period_ms)
    count, conditions = 1000 // frame_period_ms, []
    for second in range(30 + fault_duration_s):
        amplitudes = 10 ** ((30 - np.arange(20)) / 20) * generator.standard_normal((count, 20))
        values = amplitudes @ matrix[:, :20].T + generator.standard_normal((count, 64))
        faults = {
            "spur:333": 14 * np.cos(generator.uniform(0, 2 * np.pi, (count, 1))) * matrix[:, 333],
            "projection_offsets": 10 / 8 * NOISE[0],
            "dc_offset": 10 / 8,
        }
        values += faults[kind] * (second >= 30)
        batch = dict(enumerate(row.tobytes() for row in values.astype("<f4")))
        diagnostics.inspect_batch(prepared, batch, batch, second)
        conditions.append(diagnostics.condition)
    return conditions


def diagnose_radio(kind, frame_period_ms, receiver_id):
    """Return the conditions before a fault, and the one 25 s after it begins."""
    conditions = list_conditions(kind, frame_period_ms, receiver_id, 25)
    return set(conditions[:30]), conditions[-1]


@pytest.mark.parametrize(
    ("kind", "frame_period_ms"),
    [
        *product(["spur:333", "projection_offsets", "dc_offset"], [10, 100, 125]),
        *product(["projection_offsets", "dc_offset"], [250, 500]),
        ("spur:333", 200),
    ],
)
def test_fault_beside_stronger_traffic_is_named_within_25_seconds(kind, frame_period_ms):
    for receiver_id in range(4):
        assert diagnose_radio(kind, frame_period_ms, receiver_id) == ({None, "signal"}, kind)


@pytest.mark.parametrize("frame_period_ms", [200, 250, 500])
def test_spur_in_long_frames_is_named_within_200_frames_and_never_as_another_fault(frame_period_ms):
    for receiver_id in range(16):
        conditions = list_conditions("spur:333", frame_period_ms, receiver_id, frame_period_ms // 5)
        assert set(conditions[:30]) == {None, "signal"}
        assert set(conditions[30:]) == {"signal", "spur:333"}


def test_most_spurs_are_named_within_125_long_frames():
    results = [diagnose_radio("spur:333", 200, receiver_id) for receiver_id in range(8)]
    assert results == [({None, "signal"}, "spur:333")] * 8


def test_slow_fading_is_no_fault():
    radios = RadioArray(Scenario("dense-faulty"), [0])  # Its own radio is healthy.
    matrix, diagnostics = prepare_matrix(radios.matrices[0]), RadioDiagnostics(0, 20)
    for second in range(6):
        frames = range(100 * second, 100 * second + 100)
        batch = {frame: radios.generate_measurements(frame).tobytes() for frame in frames}
        diagnostics.inspect_batch(matrix, batch, frames, second)
        assert diagnostics.condition in (None, "signal")


def list_slow_fading_conditions(
    seed, carrier_count, coherence_s, frame_period_ms, *, offset=0.0, duration_s=60
):
    """Return each second's condition. 90% of a carrier's power fades in blocks of `coherence_s`."""
    generator = np.random.default_rng(seed)
    matrix = generator.standard_normal((64, 512), np.float32) / 8
    prepared, diagnostics = prepare_matrix(matrix), RadioDiagnostics(seed, frame_period_ms)
    count, block_size = 1000 // frame_period_ms, round(1000 * coherence_s / frame_period_ms)
    shape = count * duration_s, carrier_count
    slow_fading = generator.standard_normal(shape)[np.arange(shape[0]) // block_size]
    amplitudes = 0.9**0.5 * slow_fading + 0.1**0.5 * generator.standard_normal(shape)
    amplitudes *= 10 ** generator.uniform(0, 1.5, carrier_count)
    values = amplitudes @ matrix[:, :carrier_count].T + generator.standard_normal((shape[0], 64))
    conditions = []
    for second, rows in enumerate((values + offset).astype("<f4").reshape(-1, count, 64)):
        batch = dict(enumerate(row.tobytes() for row in rows))
        diagnostics.inspect_batch(prepared, batch, batch, second)
        conditions.append(diagnostics.condition)
    return conditions


@pytest.mark.parametrize("frame_period_ms", [10, 250])
@pytest.mark.parametrize("coherence_s", [0.5, 1, 2, 4])
@pytest.mark.parametrize("carrier_count", [3, 150])
def test_no_coherence_time_names_a_healthy_radio(carrier_count, coherence_s, frame_period_ms):
    for seed in range(4):
        conditions = list_slow_fading_conditions(seed, carrier_count, coherence_s, frame_period_ms)
        assert set(conditions) <= {None, "signal"}


def test_strong_offset_is_named_beside_slow_fading():
    for seed in range(4):
        assert (
            list_slow_fading_conditions(seed, 150, 0.5, 10, offset=100)[35:] == ["dc_offset"] * 25
        )


@pytest.mark.parametrize("phase_step", [0.15, 0.4, 0.9, 2.0])
def test_coherent_spur_is_named(phase_step):
    generator = np.random.default_rng(0)
    matrix = generator.standard_normal((64, 512), np.float32) / 8
    values = 10 * generator.standard_normal((SAMPLE_FRAME_COUNT, 5)) @ matrix[:, :5].T + NOISE
    values += 100 * np.cos(phase_step * np.arange(SAMPLE_FRAME_COUNT) + 1)[:, None] * matrix[:, 333]
    assert classify_measurements(prepare_matrix(matrix), values.astype(np.float32)) == "spur:333"
