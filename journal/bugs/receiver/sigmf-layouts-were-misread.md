# SigMF recordings were misread or wrongly refused

**Found by** an independent tester (a model), but for the last row.

| Layout | Was | Is |
|---|---|---|
| An archive with two recordings | The first's samples with the last's metadata | Refused |
| SDRangel's rate per capture | Ignored | Used. Another writer's differing rate is refused |
| An upper-case `core:sha512`, macOS's `._` members, odd `core:header_bytes` | Refused for a false cause | Played |
| A header every 8,192 samples | No whole frame | Joined |
| `core:offset` with indices from 0, truncated | Played | Refused |
| `--frequency` with captures at several frequencies | Applied to all | Refused |

**Cause.** The `sigmf` library selected, checked and mapped the files, and the reader trusted it.

**Fix.** `sdr/sigmf_files.py` finds the files with `tarfile` and `zipfile`. It was checked against the specification's text and its 1.2 schema. One deviation stays: a capture without `core:frequency` keeps the previous one.

**Tests.** `tests/sdr/test_recording_layouts.py`.
