# Starting a receiver with `node`

**Problem.** A restarted receiver must contribute within 1 s. The fault suite measured 0.15 s, but
for a node that `up` forks with its code loaded. A site runs `spectrum-watch node`, which starts an
interpreter. That took 1.1 to 1.7 s with a warm kernel cache.

**Method.** Start the process beside a running cluster of 48 receivers, with a radio that reconnects
every 20 ms, and stop the clock when a subscriber holds a map that lists the receiver. The variants
alternated, in three rounds of three starts, on a machine that other work had slowed by about half.

| Variant | Median (range), s |
|---|---|
| Before | 2.14 (1.93 to 2.29) |
| Only the requested command imported; no garbage collection while loading; no `scipy.special`; no Numba registries on a [cache hit](kernel-cache.md) | 1.20 (1.13 to 1.37) |
| The same, and `node` dispatched without Typer (**chosen**) | 1.06 (0.89 to 1.22) |
| The chosen variant with garbage collection left on | 1.21 (1.05 to 1.28) |

Two later comparisons, each with six starts before and twelve of the chosen variant:

| Load average on 32 cores | Before, s | Chosen, s |
|---|---|---|
| About 50 | 1.83 (1.40 to 2.20) | 0.88 (0.60 to 1.06); three starts **missed** 1 s |
| About 7 | 1.38 (1.20 to 1.52) | 0.66 (0.51 to 0.74) |

Loading the role alone, four times each: 0.93 to 1.11 s before, 0.78 to 0.99 s without
`scipy.special`, and 0.60 to 0.63 s without Numba's registries too.

**Wrong guesses.**

- Importing `scipy.special` lazily looked like the largest gain, 0.26 s in the import profile. Alone
  it gave about 0.1 s: Numba's registries import `scipy.linalg`, and the two share most of that cost.
- A `node` command in a module of its own, importing only Typer, was not enough. Typer imports
  Pydantic when it converts the arguments, which no profile of the imports at the top showed.

**What remains** is mostly the import of NumPy and Numba and the loading of the kernels. The first
map follows 0.06 s after the event loop starts. The goal of 0.3 s is met only under `up`. The systemd
units add their `RestartSec` after a crash.
