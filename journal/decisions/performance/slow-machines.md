# Why 4,000 receivers were late and incomplete

## Questions, written before each cluster was started

1. **4,000 receivers, about 490 cores, of which 410 are used.** [The last runs](fleets-on-selected-machines.md) had a second round of 119 ms and 93 to 96% participation, and recorded neither the pacing level nor R.
   In virtual time, slow aggregators alone reproduce neither, and stalling machines reproduce both. One machine cannot run 4,000 real receivers, so it cannot tell which of the two is real.
   Are 40 aggregators faster than 20 on the same machines? Do the suspects share an aggregator or a site's machine? Does a fixed pacing level, or another quantile for R, do better than the defaults?
2. **The same size again, with lagging aggregators vacated.** The first cluster showed that the missing receivers share a few aggregators, and virtual time predicts that vacating those restores 98%.
   Does it with real receivers, switched on and off in one cluster? Which of 20 and 40 aggregators is then better? When the leader's server silently loses power under `surge`, is no map later than 500 ms, and do all recorders pass?
