# A restarted receiver refused its radio's matrix

**Found by.** A tester (a model) by reading, and another on real processes.

**Cause.** A start takes the matrix with the newest measurement for the current one. That is wrong if the radio had
just gone back to an earlier matrix, or if the current one's file is damaged. The radio then resends its matrix.
Without the cluster, every stored measurement seems to await its map, so the receiver refused that as a change.

**Fix.** Until the radio has sent anything, the receiver accepts every matrix that it has, or has measurements of.
A new matrix was refused too, although the stopped radio's frames all had maps. While a radio is silent, the state
file now also has the end of the saved log.

**Cost.** None.

**Tests.** The last two in `tests/receiver/test_restart.py`.
