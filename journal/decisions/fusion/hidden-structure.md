# A receiver searches its matrix in any order and basis, and refuses what it cannot correct

**Problem.** Each [correction](structured-matrices.md) had its own test, which a shuffle of the columns or a rotation of the rows [defeated](../../bugs/fusion/unrecognized-correlations.md).

An idle term's mean depends on the matrix only through the columns' squared correlations. Those can exceed chance in single pairs, or as a low-rank part, which is a sub-band.
So two tests cover every order and basis. A third uses the channels' order, which shows far weaker sub-bands.

The sweeps had 48 or 100 receivers and shapes from 16 × 32 to 64 × 2,048. Sub-bands had 2 to 8 bands, stop bands from 4 dB, and up to 20 dB more noise in one. Filters had carriers in phase.

| Option | Result |
|---|---|
| Refuse whatever exceeds chance | Not built. The largest eigenvalue is up to 2.6 times chance for Hadamard rows and 13 times for sparse ones, which work |
| **Rotate by the fourth moments' eigenvectors** | The eigenvalue is 0.9 to 1.1 times its expected value for Gaussian matrices, and 3.3 to 4.2 times for strong sub-bands at 64 × 512. No idle listing where it finds them in every matrix |
| The same test alone | It missed a 4 dB stop band with 8 bands at 64 × 2,048: 22 idle listings in 4 frames |
| **Compare blocks of adjacent columns, in the given rows** | Unrotated worlds with idle listings fell from 15 of 84 to 1 (32 × 64, 4 dB) |
| Rotate by the blocks' covariances | It finds the sub-bands, but estimates their subspaces too poorly: 15 idle listings in that world, and 61 at 64 × 128. **These are refused** |
| **A table of partners from all pairs** | No idle listing with 64 rows |
| The same with 32 rows | 10 to 19% of the partners are within chance. 8 idle listings in 8 frames, so **these are refused** |
| Partners' partners in the table | They found only half of the second neighbours, and left the listings. **A chain through an unselected partner** removed them |

**Wrong guesses.**

- I expected rotation and order to be the whole gap. Weak sub-bands in their own rows listed idle channels too.
- Shuffled partners make the rows look correlated. Whitening then distorted the pairs, with 43 idle listings at 64 × 128. The unwhitened matrix is now searched first.
- That refused small low-rank and non-negative matrices, whose pairs come from correlated rows. Random signs in the rows' eigenbasis now show what chance gives.
- Rotated ±1, sparse and heavy-tailed matrices were refused in 9 of 24 worlds: their tails hide in a Gaussian-looking basis. Chance correlates as many pairs negatively, so a refusal now needs pairs of mostly one sign.
- The blocks of random convolutions and sinusoids really differ, but at each receiver in another way. The tests skip circulant rows and sinusoids in any basis, and a few rows alone cannot pass them.

**False refusals.** 42 families, 14 of them with rotated or mixed rows, at 14 shapes from 8 × 9 to 64 × 2,048, with up to 160 matrices each, gave one (a rotated circulant matrix at 64 × 128), and no Gaussian or ±1 matrix got a correction.
The thresholds are set for about 1e-9 by normal and Poisson approximations, which so few matrices cannot confirm. Some rotated Hadamard and low-rank matrices get sub-bands that they may not need.

**Random worlds.** `python -m benchmarks.ground_truth --scramble --first-seed 20000 --world-count 144 --frame-count 3`, before the rule on signs: one of 130 accepted worlds listed idle channels.
It had rotated and shuffled leaking sub-bands at 32 × 64. No emitter above its limit was missed.

**Cost.** Frames with plain matrices run the same code. CPU time to prepare a Gaussian matrix, in two alternating runs:

| Shape | First time, before and after | Restart, before and after |
|---|---|---|
| 64 × 4,096 | 55, 61 and 84, 98 ms | 14.5, 20.0 and 14.1, 19.6 ms |
| 16 × 32,768 | 0.17, 0.18 and 0.76, 0.98 s | 30, 36 and 41, 41 ms |
| 256 × 32,768 | 3.4, 4.4 and 7.6, 9.3 s | 0.8, 1.1 and 0.9, 1.0 s |

A structured matrix is searched again at each restart. Longer chains list, behind filters, about as many carriers in most worlds, and 36 instead of 42 at 16 × 256.
