"""Chooses the *profile*, the channels that are usually on, from the results of recent frames.

It also says whether the next frame starts with the covariance method. Neither choice can add a
channel to a map, and a frame that is not dense still gets SOMP's.
"""

import numpy as np

from spectrum_watch.recovery.covariance.blocks import pad_blocks
from spectrum_watch.recovery.covariance.fusion import EVIDENCE_CODES_PER_SIGMA
from spectrum_watch.recovery.covariance.query import encode_channels
from spectrum_watch.recovery.crowding import CrowdingMonitor
from spectrum_watch.recovery.occupancy import Occupancy

MAX_PROFILE_SIZE = 1024
MEMORY_FRAME_COUNT = 32
"""The time constant of a channel's mean score."""
MAX_DISTANCE_FRAME_COUNT = 512
"""A result describes the frames within this distance: as many as can be in flight."""
_MIN_SUSPECT_COUNT = 4
"""Consecutive crowded results of SOMP. After fewer, the next frames are likely sparse."""
_UPDATE_PERIOD = 4
"""In results, once the means have their full memory."""
_ADMISSION_SIGMA, _REMOVAL_SIGMA = 3.5, 1.5
"""In standard deviations of the idle channels' means. Those are measured, since fixed matrices and
slow fading make an idle channel's scores correlate between frames."""


class ProfileLearner:
    """Follows one sequence of frames: the live one, or the one in recovery."""

    def __init__(self) -> None:
        self._monitor = CrowdingMonitor()
        self._frame: int | None = None
        self._is_dense = False
        self._suspect_count = 0
        self._means = np.zeros(0, np.float32)
        self._is_member = np.zeros(0, np.bool_)
        self._sample_count = 0
        self._sample_frame = 0
        self._profile = b""

    def is_near(self, frame: int) -> bool:
        """Return whether the latest result describes `frame`."""
        return self._frame is not None and abs(frame - self._frame) <= MAX_DISTANCE_FRAME_COUNT

    def get_profile(self) -> bytes | None:
        """Return the encoded channels, or None if a frame should start with SOMP."""
        return self._profile if self._is_dense else None

    def copy_profile(self, other: "ProfileLearner", frame: int) -> None:
        """Continue at `frame` from the profile of `other`, which new results soon outweigh."""
        self._means, self._is_member = other._means.copy(), other._is_member.copy()
        self._sample_count = min(other._sample_count, MEMORY_FRAME_COUNT // 2)
        self._sample_frame, self._profile = frame, other._profile

    def add_result(self, frame: int, result: Occupancy) -> None:
        """Results come in any order. Only the newest can end a dense episode."""
        if self._frame is None or frame >= self._frame or not self.is_near(frame):
            self._frame = frame
        if frame == self._frame or result.allows_covariance:
            is_saturated = self._monitor.classify_frame(result).saturated
            is_suspect = result.saturated or result.crowding_evidence > 0
            self._suspect_count = self._suspect_count + 1 if is_suspect else 0
            is_lasting = result.is_covariance or self._suspect_count >= _MIN_SUSPECT_COUNT
            is_eligible = is_saturated and result.allows_covariance
            self._is_dense = is_eligible and (self._is_dense or is_lasting)
        if not (self._is_dense or result.channel_evidence):
            return
        if abs(frame - self._sample_frame) > MEMORY_FRAME_COUNT * _UPDATE_PERIOD:
            self._sample_count = 0
        self._sample_frame = frame
        if result.channel_evidence:
            self._add_evidence(np.frombuffer(result.channel_evidence, np.int8))
        elif not self._sample_count:
            channels = np.array(result.channels[:MAX_PROFILE_SIZE], np.int64)
            self._profile = encode_channels(channels)

    def _add_evidence(self, codes: np.ndarray) -> None:
        if not self._sample_count:
            self._means = np.zeros(len(codes), np.float32)
            self._is_member = np.zeros(len(codes), np.bool_)
        self._sample_count += 1
        step = np.float32(1 / min(self._sample_count, MEMORY_FRAME_COUNT))
        self._means += step * (codes * np.float32(1 / EVIDENCE_CODES_PER_SIGMA) - self._means)
        if self._sample_count < MEMORY_FRAME_COUNT or not self._sample_count % _UPDATE_PERIOD:
            others = np.sort(self._means[~self._is_member])
            median = others[len(others) // 2]
            deviation = median - others[len(others) * 4 // 25]
            sigmas = np.where(self._is_member, _REMOVAL_SIGMA, _ADMISSION_SIGMA)
            self._is_member = self._means > max(median, 0) + sigmas * deviation
            self._encode_profile()

    def _encode_profile(self) -> None:
        channels = np.flatnonzero(self._is_member)
        if (surplus := len(channels) - min(MAX_PROFILE_SIZE, len(self._means) // 2)) > 0:
            weakest = np.argsort(self._means[channels], kind="stable")[:surplus]
            self._is_member[channels[weakest]] = False
        self._profile = encode_channels(
            pad_blocks(np.flatnonzero(self._is_member), len(self._means))
        )
