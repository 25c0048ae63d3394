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

## Shortening the critical path

Half of that chain is Numba's Python passes. The rest is LLVM, which optimizes a callee and generates its code again in every caller.
A second copy of the answering kernel, for read-only arrays, took 27 s beside it. These times are from four cores of a machine with a load of 45, one run each.

| Change | Gain |
|---|---|
| `answer_query` copies its bytes, and so shares the receiver's signature | 27 s of CPU time |
| The SOMP and covariance answers are cached kernels, and a job waits for its cached callees | The chain falls from 39 s to 12 + 7 + 6 s |
| No garbage collection in the children | 32 s instead of 36 s for the receiver's loop, and 0.5 GB at most |
| No C wrapper for entry points | Not measured alone |
| **Together** | **28 s instead of 41 s, and 105 s of CPU time instead of 142 s** |
| No machine code for subroutines (not built) | At most 4 of the loop's 32 s, through more of Numba's private classes |

Three kinds of answer had the same bytes, and took 1.95, 6.8 and 4.7 µs against 1.90, 6.3 and 4.7 µs: the best of three alternate runs, which differed by up to 60%.
Later runs on four cores, at loads of 70 to 135, took 29, 31 and 36 s. Four cores are now limited by the total CPU time, not by the chain. No run had an idle machine.
