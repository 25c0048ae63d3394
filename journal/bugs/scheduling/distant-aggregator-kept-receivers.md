# An aggregator with a slow network kept its receivers

**Found by** an independent tester (a model). With 1.2 s between one of two aggregators and its receivers,
maps were 14 s old after 40 s.

**Cause.** An aggregator was judged only by its polls' delay above their own minimum.

**Fix.** The shortest round trip through it to its median receiver is compared too. Without receivers it
probes one link per tick, so it regains them only when its links are fast.

**Cost.** The probes.

**Test.** In `tests/coordinator/test_lasting_defects.py`:
`test_aggregator_with_slow_links_to_its_receivers_loses_them_until_they_are_fast`.
