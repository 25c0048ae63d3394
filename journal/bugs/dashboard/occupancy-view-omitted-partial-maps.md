# The Occupancy view said "nothing was seen" beside a carrier

**Found by.** An independent tester (a model).

**Symptom.** While one region was down, "Busiest channels" was empty although every map listed a carrier.

**Cause.** The view ignored `partial_occupancy`.

**Fix.** The table ranks and shows it, as the `occupancy` command does. The charts show only observed frames, as before.

**Cost.** None.

**Test.** `test_busiest_channels_include_those_of_partial_maps` in `tests/gateway/test_dashboard_regions.py`.
