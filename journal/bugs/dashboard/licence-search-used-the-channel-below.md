# The licence search at a channel's edge used the channel below

**Found by** an independent tester (a model). With 8.33 kHz channels, a search for 118.100 MHz listed the licence of 118.095 MHz.

**Cause.** The edge was a remainder by the channel width, which a float rounds up.

**Fix.** The search rounds the channel and computes its edges with the functions that every other query uses. It has no cost.

**Test.** `test_search_at_a_channel_edge_lists_the_licences_above_it` in `tests/gateway/test_licence_routes.py`.
