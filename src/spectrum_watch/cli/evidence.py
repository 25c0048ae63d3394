"""The part of `verify` that checks an evidence bundle."""

from contextlib import closing
from pathlib import Path

import httpx
import msgspec

from spectrum_watch.cli.options import error_console, print_json
from spectrum_watch.cli.queries import QUERY_TIMEOUT_S
from spectrum_watch.cli.tables import describe_detection_limit, format_ids, replace_unprintable
from spectrum_watch.client.subscriber import Subscriber
from spectrum_watch.configuration import Role
from spectrum_watch.errors import InputError
from spectrum_watch.formats.evidence import Bundle, Manifest, RecordLine, verify_bundle
from spectrum_watch.formats.log_range import Entry
from spectrum_watch.protocol.redactions import redact_record
from spectrum_watch.protocol.settings import Trust
from spectrum_watch.signatures import Authority
from spectrum_watch.transport.tls import list_refused_names

_MAP_PREFIX = b'{"frame":'


def report_bundle(
    path: Path,
    authority_path: Path | None,
    subscriber: Subscriber | None,
    as_json: bool,
    allow_unsigned: bool = False,
    trust: Trust | None = None,
    allow_revoked: bool = False,
) -> None:
    """Verify a bundle offline, and against the service if there is a `subscriber`."""
    with path.open("rb") as file:
        if file.read(len(_MAP_PREFIX)) == _MAP_PREFIX:
            raise InputError(f"{path} is not an evidence bundle; replay output needs --dataset")
    authority = Authority(authority_path) if authority_path else None
    with error_console.status("Verifying"):
        bundle = verify_bundle(path, authority)
    revoked_signers = list_refused_names(authority.signers, trust) if authority and trust else None
    if revoked_signers and not as_json:
        print(
            f"WARNING: the keys with which {', '.join(revoked_signers)} signed are revoked or "
            "retired. Whoever has such a key can sign anything, with any date."
        )
    if allow_unsigned and bundle.unsigned_frames and not subscriber:
        raise InputError("--allow-unsigned needs --url or -C, to compare with the service")
    if bundle.signed_by and bundle.unsigned_frames and not allow_unsigned:
        raise InputError(
            f"{path} is not proven authentic: {_describe_unsigned(bundle)}. They were edited on "
            "disk, or saved by an earlier version or without signing keys. "
            "--allow-unsigned only compares them with the service"
        )
    manifest, summary = bundle.manifest, bundle.summary
    may_lack_signature = allow_unsigned or (subscriber and manifest.format_version == 1)
    if authority_path and not (bundle.signed_by or may_lack_signature):
        options = "--url or -C" if manifest.format_version == 1 else "--allow-unsigned"
        raise InputError(f"{path} has no signature; {options} checks only its records")
    is_incident_accepted = bundle.signed_by or (allow_unsigned and not bundle.unsigned_frames)
    if _has_incident(manifest) and (authority_path or subscriber) and not is_incident_accepted:
        raise InputError("only its signature can verify an incident's bundle, with --authority")
    is_compared = subscriber is not None and _compare_with_service(bundle, subscriber)
    if authority and trust and not allow_revoked:
        _check_signers(path, authority, trust, is_compared=is_compared)
    if as_json:
        print_json(
            {
                "from_frame": manifest.from_frame,
                "to_frame": manifest.to_frame,
                "record_count": summary.record_count,
                "final_hash": summary.final_hash,
                "sha256": summary.sha256,
                "signed_by": bundle.signed_by,
                "revoked_signers": revoked_signers,
                "unsigned_frames": [(span.start, span.stop) for span in bundle.unsigned_frames],
                "single_receiver_counts": dict(bundle.single_receiver_counts),
                "detection_limit_db": bundle.detection_limit_db,
                "redacted_count": bundle.redacted_count,
                "compared": is_compared,
            }
        )
    else:
        _print_verdict(bundle, is_compared=is_compared)


def _check_signers(path: Path, authority: Authority, trust: Trust, *, is_compared: bool) -> None:
    """Holders vouch only for records, which the service can confirm instead."""
    names = list_refused_names(authority.signers, Trust(trust.revoked_before))
    if names := [name for name in names if not (is_compared and name.startswith(Role.HOLDER))]:
        raise InputError(
            f"{path} is not proven authentic: {', '.join(names)} signed it with a revoked key. "
            "If no such key was stolen, give --allow-revoked"
        )


def _has_incident(manifest: Manifest) -> bool:
    return bool(manifest.incident or manifest.licences or manifest.description)


def _describe_unsigned(bundle: Bundle) -> str:
    ranges = ", ".join(f"{span.start} to {span[-1]}" for span in bundle.unsigned_frames[:10])
    return f"no checkpoint covers frames {ranges}"


def _print_verdict(bundle: Bundle, *, is_compared: bool) -> None:
    manifest, summary = bundle.manifest, bundle.summary
    start, end = map(manifest.band.format_time, (manifest.from_frame, manifest.to_frame))
    print(f"The bundle is intact: {summary.record_count:,} records, {start} to {end}.")
    print(f"Hash of frame {manifest.to_frame - 1}: {summary.final_hash}")
    print(describe_detection_limit(bundle.detection_limit_db))
    if channels := bundle.single_receiver_counts:
        print(
            f"{channels.total():,} listings rest on one receiver, and can be a spur of its radio: "
            f"channels {format_ids(channels)}."
        )
    if count := bundle.redacted_count:
        print(f"Records whose administrative changes are withheld: {count:,}.")
    if is_compared:
        print("The service has the same hash, cluster id and band.")
    if bundle.signed_by:
        if bundle.unsigned_frames:
            print(f"It is NOT proven authentic: {_describe_unsigned(bundle)}.")
        else:
            print("It is authentic: a majority of the holders signed every record.")
        print(
            f"{bundle.signed_by} signed the whole file at {manifest.exported_at}, "
            f"for the token {manifest.exported_by!r}."
        )
        for line in manifest.description:
            print(f"  {replace_unprintable(line)}")
    elif not bundle.unsigned_frames:
        print("A majority of the holders signed every record, but no gateway signed the file.")
        print("NOT verified: the locations, the exporter, and that no recovered map is omitted.")
        if _has_incident(manifest):
            print("NOT verified: the incident, its licences and its description.")
    elif is_compared:
        print("The receivers' locations match too. No signature was checked.")
        print(
            "NOT verified: the exporter, the export's time, and that no recovered map is omitted."
        )
    elif summary.signature:
        print("Its origin is NOT verified: repeat with --authority to check the signatures.")
    else:
        print("Its origin is NOT verified: it has no signature, so repeat with --url or -C.")


def _compare_with_service(bundle: Bundle, subscriber: Subscriber) -> bool:
    """Return False for an authentic bundle of maps that the service has archived."""
    manifest, status = bundle.manifest, subscriber.get_status()
    for name in ("cluster_id", "first_frame", "band"):
        if (claimed := getattr(manifest, name)) != (actual := getattr(status, name)):
            raise InputError(f"the bundle has {name} {claimed!r}, but the service has {actual!r}")
    is_authentic = bundle.signed_by and not bundle.unsigned_frames
    if is_authentic and min(bundle.section_hashes) < status.oldest_frame:
        return False
    for frame, expected_hash in bundle.section_hashes.items():
        if [item.hash for item in subscriber.get_maps(frame, frame + 1)] != [expected_hash]:
            cause = "; the bundle is authentic, so the service's log was replaced"
            raise InputError(
                f"the bundle's hash of frame {frame} differs from the service's"
                + (cause if is_authentic else "")
            )
    for entry in bundle.unproven_redactions:
        _compare_redacted(entry, subscriber)
    if bundle.signed_by:
        return True  # The signature covers the locations, which may have been corrected since.
    expected = [(site.latitude, site.longitude, site.region) for site in manifest.receivers]
    sites = _fetch_sites(subscriber, manifest.to_frame - 1)
    if sites[: len(expected)] != expected:  # Releases before 0.3.0 exported the current sites.
        sites = _fetch_sites(subscriber, None)
    for number, site in enumerate(expected):
        if sites[number : number + 1] != [site]:
            raise InputError(
                f"the bundle's location of receiver {number} differs from the service's"
            )
    return True


def _compare_redacted(entry: Entry, subscriber: Subscriber) -> None:
    """Compare the record and the hashes on both sides, since the chain does not link them."""
    frame = entry.record.frame
    request = "GET", "/v1/exports/evidence", {"from_frame": frame, "to_frame": frame + 1}
    with closing(subscriber.open_response(*request, timeout_s=QUERY_TIMEOUT_S)) as response:
        try:
            lines = response.read().split(b"\n", 2)
        except httpx.TransportError as error:
            raise ConnectionError(f"cannot fetch frame {frame}: {error}") from None
    previous_hash = msgspec.json.decode(lines[0], type=Manifest).previous_hash
    line = msgspec.json.decode(lines[1], type=RecordLine)
    expected = entry.previous_hash.hex(), entry.data, entry.hash.hex()
    if (previous_hash, redact_record(line.record), line.hash) != expected:
        raise InputError(f"the bundle's records up to frame {frame} differ from the service's")


def _fetch_sites(subscriber: Subscriber, frame: int | None) -> list[tuple[object, ...]]:
    entries = subscriber.get_sites(frame).sites
    return [(item.latitude, item.longitude, item.region) for item in entries]
