# Region filters omitted items without levels

**Found by.** An independent tester (a model).

**Symptom.** An emission in recovered maps was in no region's list of emissions, alerts or incidents.

**Cause.** The filter compared a null region with the requested one.

**Fix.** An item without levels matches every region. It has an `origin` with a null `region`, which the commands and
the dashboard show, and its page has `observation.includes_unknown_regions` in place of `omits_unknown_regions`.

**Rejected.** Only saying that a page omits something left the item in no list. Measuring levels during recovery would
still leave out transmissions beyond 28 a second.

**Cost.** Regions' lists overlap, and have most of a fast hopper's hops. A client that needs only proven items drops
those whose `origin.region` is null.

**Tests.** `test_region_filters_together_list_a_recovered_emission` and
`test_region_filters_include_and_mark_items_without_levels` in `tests/gateway/test_licence_areas.py`.
