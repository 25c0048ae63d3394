# Compiling the kernels in parallel

The first start took 78 s without output: 59 s for a solver's kernels and 17 s more for a receiver's. No entry point took over 12 s, but Numba
learns a kernel's types from its first call, and each call needs the previous kernel's result.

| Option | Result |
|---|---|
| One process per role | Not built: the solver's 59 s remain |
| Types from the annotations | Not possible: they lack dimensions and mutability |
| **A generated file of signatures, and one process per module** | 27 s on four cores, in one run with 36 kernels. CPU time rises to 95 s, since processes repeat shared subroutines |

With the covariance method's kernels, two runs on a machine with a load of 95 took 37 and 41 s, and about 130 s of CPU time. The receiver's loop alone took 35 s, since
it contains the answering kernel, which had grown from 12 to 26 s. More cores cannot shorten that; the answering kernel would have to be split.

An outdated signature only costs time, and a test compares the file with what the roles load. With one core the jobs run in one process.
`node` does not use it, since a service manager starts many at once.
