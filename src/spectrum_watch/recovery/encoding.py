"""The encoding in which an `Occupancy` passes between solvers and the coordinator."""

from dataclasses import replace
from functools import lru_cache
from typing import Any

import msgspec
import numpy as np

from spectrum_watch.errors import ProtocolError
from spectrum_watch.recovery.occupancy import Occupancy


def _encode_numbers(value: Any) -> Any:
    return (value.dtype.str, value.tobytes()) if isinstance(value, np.ndarray) else value.item()


def _decode_array(_: type, fields: Any) -> Any:
    return np.frombuffer(fields[1], fields[0])


encode_occupancy = msgspec.msgpack.Encoder(enc_hook=_encode_numbers).encode
_decoder = msgspec.msgpack.Decoder(Occupancy, dec_hook=_decode_array)


def encode_hint(occupancy: Occupancy) -> bytes:
    return encode_occupancy(replace(occupancy, margins=(), levels=None, channel_evidence=b""))


def decode_occupancy(data: bytes) -> Occupancy:
    try:
        return _decoder.decode(data)
    except msgspec.DecodeError as error:
        raise ProtocolError(f"an occupancy of {len(data)} bytes is malformed: {error}") from None


decode_hint = lru_cache(maxsize=64)(decode_occupancy)
