"""The receiver step gives the same answers whichever instructions the CPU has."""

import os
import subprocess
import sys

import numpy as np
import pytest
from numba import njit

from spectrum_watch.recovery.kernels.fit import compute_fit_size, compute_gram, create_fit
from spectrum_watch.recovery.kernels.proposals import compute_scan_size, write_proposals
from spectrum_watch.recovery.kernels.simd import add_nibble_products, load_vector, store_vector
from spectrum_watch.recovery.query import MAX_WEIGHT, MIN_WEIGHT


@njit
def add_products(totals, words, low, high):
    sums = add_nibble_products(load_vector(totals, 0, 64), load_vector(words, 0, 64), low, high)
    store_vector(totals, 0, sums)


def test_nibble_products_are_exact():
    packed = np.random.default_rng(0).integers(0, 256, (64, 4), np.uint8)
    packed[0] = 255
    nibbles = np.hstack([packed & 15, packed >> 4]).astype(int)
    for signed in np.array([[-128] * 8, [127] * 8, [3, -77, 0, 101, -5, 64, 9, -120]], np.int8):
        totals = np.arange(64, dtype=np.int32)
        add_products(totals, packed.view(np.int32).ravel(), *signed.view(np.int32))
        assert np.array_equal(totals, np.arange(64) + nibbles @ signed)


def test_nibble_products_are_exact_on_a_generic_cpu():
    code = f"import {__name__} as tests; tests.test_nibble_products_are_exact()"
    environment = os.environ | {
        "NUMBA_CPU_NAME": "generic",
        "PYTHONPATH": os.pathsep.join(sys.path),
    }
    subprocess.run([sys.executable, "-c", code], env=environment, check=True)


@pytest.mark.parametrize("index", [-1, 9])
def test_bounds_check_covers_every_lane(index):
    @njit(boundscheck=True)
    def copy_lanes(values, index):
        store_vector(values, 0, load_vector(values, index, 8))

    copy_lanes(np.zeros(16), 8)
    with pytest.raises(IndexError):
        copy_lanes(np.zeros(16), index)


@njit
def multiply_vectors(vectors, workspace):
    fit = create_fit(workspace, len(vectors), vectors.shape[1])
    compute_gram(vectors, fit.gram)
    return fit.gram


@pytest.mark.parametrize("length", [8, 24, 64])
def test_gram_matrix_is_exact_and_has_finite_padding_for_any_vector_count(length):
    for count in range(1, length + 1):
        vectors = np.random.default_rng(count).integers(-99, 99, (count, length)).astype(float)
        gram = multiply_vectors(vectors, np.full(compute_fit_size(length), np.nan))
        assert np.array_equal(gram[:, :count], vectors @ vectors.T)
        assert np.isfinite(gram).all()


@njit
def encode_proposals(workspace, channel_count, threshold, rice_bits, output):
    return write_proposals(workspace, channel_count, threshold, rice_bits, output)


@pytest.mark.parametrize("channel_count", [9, 64, 1001, 32768])
@pytest.mark.parametrize("density", [0, 0.002, 0.1, 1])
@pytest.mark.parametrize("rice_bits", [0, 3, 14])
def test_proposals_follow_the_format_for_any_gap_and_weight(channel_count, density, rice_bits):
    generator, threshold = np.random.default_rng(0), 2.0**16
    magnitudes = (257 + 3000 * generator.random(channel_count) ** 8).astype(int)
    magnitudes *= generator.random(channel_count) < density
    bits, previous = [], -1
    for channel in [*np.flatnonzero(magnitudes).tolist(), channel_count]:
        gap, previous = channel - previous - 1, channel
        bits += [0] * (gap >> rice_bits) + [1] + [gap >> index & 1 for index in range(rice_bits)]
        if channel < channel_count:
            weight = min(int(MIN_WEIGHT * magnitudes[channel] ** 2 / threshold), MAX_WEIGHT)
            bits += [0] * (weight - MIN_WEIGHT) + [1]
    workspace = np.full(compute_scan_size(channel_count, 8), 30000, np.int16)
    workspace[:channel_count] = magnitudes
    output = np.full(len(bits) // 8 + 16, 255, np.uint8)
    size = encode_proposals(workspace, channel_count, threshold, rice_bits, output)
    assert output[:size].tobytes() == np.packbits(bits, bitorder="little").tobytes()
