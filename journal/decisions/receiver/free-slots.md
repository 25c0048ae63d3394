# A measurement takes any free slot (format version 3)

**Problem.** A frame's slot was fixed within a block of 256, and one open frame kept its whole block. An independent tester
(a model) switched off 12 of 32 receivers and let one radio miss one frame in 256. Logs for 2,000 frames were full with under 400, and
refused 95% of a later outage. By default 1,818 scattered frames filled a log for 400,000. A fixed slot also meant that a proven
measurement could not replace an unproven one without a moment in which neither was on disk.

| Option | Outcome |
|---|---|
| More spare blocks | Not built. The default log could grow to 27 GB, and a full disk stops every acknowledgement |
| A dictionary from frame to slot | Version 1 had it: about 400 bytes per frame |
| Extents in arrays, and a set of free slots (kept) | 18 bytes per run of frames; an outage is one run |

**Which free slots.** The first plan took the lowest. By reasoning, not measurement: one-slot holes between lasting frames would then be
reused by every commit, each in its own page, up to 50 pages for 4. So a commit takes the lowest range that fits, else appends while the file is
within its capacity plus 1,024 slots, and only then fills the largest holes.

**Which of two slots wins.** A frame can be in two slots after a replacement, or after a failed write that reached the disk.

| Option | Outcome |
|---|---|
| A sequence number per commit | 15 spare bits wrap in 4.5 hours, and an open frame can be older |
| No number: write, sync, zero the old slot, acknowledge | If the second step fails, the process cannot know which slot remains. As two commits, it delays the acknowledgement |
| A revision per frame (kept) | It counts replacements only, so it never wraps. The slots of a failed write are zeroed by the commit that next acknowledges anything |

Version 2 slots read as revision 0, and its other intact slots are all of closed frames. So that migration changes one digit of each header.
Version 1 is copied before the receiver starts. It used to be served from memory on a full disk; now that receiver exits and loses nothing.

**Measured** against 0.6.0 on a shared machine, whose timings varied by half between runs. `python -m benchmarks.measurement_log DIRECTORY`, three simultaneous pairs:

| | 0.6.0 | Free slots |
|---|---|---|
| CPU per frame: healthy, outage, refusing (µs) | 22.6–24.7, 24.1–28.6, 22.9–34.3 | 23.5–26.7, 23.4–28.7, 29.2–33.1 |
| Start with a full log (s) | 0.35–0.57 | 0.39–0.48 |
| Classifying an hour (µs) | 980–1,800 | 48–78 |
| Reading a frame (µs) | 3.3–4.6 | 4.0–5.6 |
| Peak memory (MB) | 182 | 182 |
| Healthy file (kB), writes (GB a day) | 137, 3.09 | 27, 2.83 |

The store alone, over 1,000 to 2,000 commits of 50 frames, as 0.6.0 → now. CPU is the minimum of the last 200, without system calls. Memory is that of a restarted store:

| Traffic | CPU per commit (µs) | Pages per commit | File (MB) | Start (s) | Memory (kB) |
|---|---|---|---|---|---|
| Healthy | 70 → 78 | 4.3 → 4.0 | 0.14 → 0.03 | 0.04 → 0.05 | 72 → 72 |
| Outage | 73 → 72 | 4.3 → 4.3 | 26.8 → 26.8 | 0.16 → 0.11 | 186 → 72 |
| One frame in 256 stays open | 434 → 326 | 6.9 → 4.3 | 26.8 → 3.2 | 0.13 → 0.06 | 149 → 78 |
| One in 20 stays open | 2,686 → 1,970 | 7.1 → 7.2 | 13.4 → 13.4 | 0.08 → 0.08 | 128 → 200 |
| Outage, and the radio skips every other frame | 84 → 161 | 53 → 4.3 | 53.6 → 26.8 | 0.16 → 0.31 | 301 → 1,908 |

The last row is the cost: every frame is its own extent, so a full log's index takes 7 MB. Its start took 0.71 s until the index was loaded in bulk.
Each commit still visits every closed range among its stored frames, which is the CPU time of the middle rows.

**What the model test found.** After a restart, a slot whose replacement was under another matrix kept using capacity until its frame closed.
One such case remains: a frame that a failed write left under one matrix, and that was stored again under the next, counts twice after a crash.

**Tests.** `test_log_equals_a_dictionary_model`, `test_log_accepts_open_frames_up_to_its_capacity`, `tests/migrations/test_receiver_data.py`.
