"""Complex samples as SDRs store them: interleaved I and Q components of one numeric type."""

import re
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from spectrum_watch.errors import InputError

Components = NDArray[Any]
"""I, Q, I, Q, ... in the type of the source."""

_DATATYPE = re.compile(r"c(?:(?P<byte>[iu]8)(?:_[lb]e)?|(?P<word>f32|f64|[iu]16|[iu]32)_[lb]e)")


@dataclass(frozen=True)
class Tuning:
    sample_rate_hz: float
    centre_hz: float

    def __post_init__(self) -> None:
        if not 0 < self.sample_rate_hz <= 1e12:
            raise InputError(f"the sample rate must be in (0, 1e12] Hz, got {self.sample_rate_hz}")
        if not abs(self.centre_hz) <= 1e12:
            raise InputError(f"the centre frequency must be within 1e12 Hz, got {self.centre_hz}")

    @property
    def low_hz(self) -> float:
        return self.centre_hz - self.sample_rate_hz / 2

    @property
    def high_hz(self) -> float:
        return self.centre_hz + self.sample_rate_hz / 2

    def apply_oscillator_error(self, error_ppm: float) -> "Tuning":
        """Return the true tuning of an SDR whose oscillator is `error_ppm` fast."""
        factor = 1 + error_ppm / 1e6
        return Tuning(self.sample_rate_hz * factor, self.centre_hz * factor)

    def count_frame_samples(self, frame_period_ms: int) -> int:
        return int(self.sample_rate_hz * frame_period_ms / 1000)


class SampleFrame(NamedTuple):
    frame: int
    tuning: Tuning
    components: Components
    """They include the margins that the `Channelizer` needs of the adjacent frames."""


def parse_datatype(datatype: str) -> np.dtype[Any]:
    """Return the type of one component of a SigMF datatype."""
    if not (match := _DATATYPE.fullmatch(datatype)):
        raise InputError(
            f"datatype {datatype!r} is not a complex SigMF datatype, such as cu8 (rtl_sdr), "
            "ci8 (hackrf_transfer), ci16_le or cf32_le"
        )
    name = match["byte"] or match["word"]
    return np.dtype(f"{'>' if datatype.endswith('_be') else '<'}{name[0]}{int(name[1:]) // 8}")
