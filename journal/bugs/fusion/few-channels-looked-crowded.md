# Five channels got a covariance map

`python -m tests.simulator full --replay 200014` saved an empty covariance map for a frame with five occupied channels, which breaks promise 5.

The frame started with another frame's profile. Its five votes were too low for a second query, so they stayed among the unmeasured channels, whose dispersion
then passed for a crowded band. The flaw was old, and an experiment that solved a backlog's crowded frames again (8957f30, since reverted) made that seed reach it.

The crowding test now omits every channel whose vote stands out, whether or not a second query has measured it.
