"""Redaction (version 1): a record without its attachments, for parties that must not read those.

The chain hash covers the attachments, so only a party that has them can follow the chain across the
record. The holders do that on request, and sign the result. Their statement is a fact about three
hashes, which needs no stored log. Only a checkpoint of the chain shows that the record was saved.
"""

import hashlib
from typing import Annotated

import msgspec
from msgspec import Meta

from spectrum_watch.errors import ProtocolError
from spectrum_watch.protocol.records import MapRecord

_ATTACHMENTS_INDEX = MapRecord.__struct_fields__.index("attachments")
_NO_ATTACHMENTS = msgspec.Raw(msgspec.msgpack.encode(()))


class RedactionSignature(msgspec.Struct, array_like=True, frozen=True):
    unix_time: Annotated[int, Meta(ge=0, le=10**11)]
    certificate: Annotated[bytes, Meta(max_length=4096)]
    signature: Annotated[bytes, Meta(max_length=256)]


def redact_record(record: bytes) -> bytes:
    """Remove the attachments. All other fields keep their bytes, also those of a later release."""
    try:
        fields = msgspec.msgpack.decode(record, type=list[msgspec.Raw])
        fields[_ATTACHMENTS_INDEX] = _NO_ATTACHMENTS
    except (msgspec.DecodeError, RecursionError, IndexError) as error:
        raise ProtocolError(f"malformed record: {error}") from None
    return msgspec.msgpack.encode(fields)


def format_redaction_statement(
    previous_hash: bytes, redacted_record: bytes, record_hash: bytes, unix_time: int
) -> str:
    """Return the text that a holder signs. `record_hash` is the chain hash of the whole record."""
    digest = hashlib.sha256(redacted_record).hexdigest()
    return (
        f"spectrum-watch redaction 1 {previous_hash.hex()} {digest} {record_hash.hex()} {unix_time}"
    )
