# Where saved maps are stored

## Problem

A saved map must never change or disappear, even when a node returns with an old or empty disk.
Thirty days are 260 million maps, at no more than 128 bytes each, and the product installs with pip.

## Existing stores

An earlier trial with throwaway scripts (three members on loopback; not repeated here) confirmed 20
writes on A and B, stopped both, gave B another disk and started B and C.

| Store | B's disk empty | B's disk old | Other obstacles |
|---|---|---|---|
| etcd 3.5.30 | 20 lost in 3 of 3 runs | 20 lost in 3 of 3 | Its suggested size limit holds a day or two of maps; no official wheel |
| NATS JetStream 2.15.1 | Waited for A, no loss | 20 lost in 6 of 6 | Failover of 4.5 to 7.4 s; no official wheel |
| pysyncobj 0.3.17 | Not run | Not run | No fsync in 100 acknowledged writes |

A wrapper that gates every restart would itself be a recovery protocol. So the holders are ours
(`replication.md`), and SQLite supplies the part that is easy to get wrong: atomic, durable writes.

## Layout

One row per record is over 200 bytes before SQLite's own overhead. Bytes per map, from
`python -m experiments.block_layouts`; "uniform" is 20 random channels with random scores:

| Traffic, 512 records a block | Plain | zstd 3 | zstd 19 | Columns in byte planes, zstd 3 |
|---|---|---|---|---|
| Mixed | 203 | 100 | 94 | 76 |
| All hopping | 211 | 126 | 128 | 85 |
| Uniform | 205 | 130 | 131 | 87 |

Row-wise zstd leaves no room for page overhead once channels hop, and a higher level does not help:
there are no matches to find, and one entropy table serves a mixture of type bytes, high bytes and
low bytes. Separate planes fix that.

| Records a block (mixed) | Bytes per map | Encode, ms | Decode and verify, ms |
|---|---|---|---|
| 128 | 78.5 | 1.5 | 0.6 |
| 512 | 76.1 | 4.4 | 2.5 |
| 2,048 | 75.0 | 22.4 | 11.4 |

(Timed on a busy machine.) A holder is single-threaded, so these times are stalls. 512 keeps them to
a few milliseconds and still moves enough records per round trip for catch-up. The encoder decodes
its own output and falls back to rows if the bytes differ, because a block that fails its hash
chain would fail on all five holders at once.

## Keeping background work off the commit path

Holders receive identical writes, so by default all five would compact and checkpoint at the same
instant and no majority would be free. Each holder uses its own threshold for both. This was
designed in, not measured against the alternative.

With two holders frozen, one commit took 51 ms. The first guess was a checkpoint. Timing the block
codec alone showed the same 53 to 66 ms outliers, and none with the garbage collector off: they were
full collections of the imported modules. Nodes already call `gc.freeze()`; the benchmark did not.

With a scattered quarter of the receivers missing, a trace showed holders stalled for 50 to 156 ms every
five seconds. Each record then has hundreds of receiver ranges, and the block codec decoded them twice.
It now copies them as raw MessagePack, and writes the same bytes:

| Encode; decode, ms a block | Before | After |
|---|---|---|
| 800 receivers, none missing | 7; 3 | 9; 4 |
| 200 of 800 missing | 129; 76 | 21; 12 |
| 1,000 of 4,000 missing | 820; 541 | 61; 37 |

## Left open

A refill from peers decodes and re-encodes every block, which would take hours for 30 days.
Restoring a backup first is the documented way; sending blocks verbatim would be the fix.

## Exclusions as run lengths

Deadlines put a few scattered `late` receivers in most maps, and ranges stored each id four times.
Version 2 stores one integer per run of ids. Five interleaved aggregators of 10,000 receivers take
1,398 B instead of about 7,100 B, with 0.6 ms to encode and 0.9 ms to decode. With five random late
receivers of 800 in every map, the database grows from 80 to 93 B per map on `mixed`, and from 95 to
107 B when every channel hops, before checkpoints and level reports. A bitmap would take 100 B per
set at 800 receivers before compression, and was not built.
