# A repeated or abandoned change undid later ones

Found by an independent tester (a model). A command resent its change at the second gateway. The paused first
gateway saved its copy when it resumed, and an old licence table replaced the confirmed one.

**Cause.** Each gateway drew its own id, and nothing ordered a request against changes submitted after its
client had left.

**Fix.** The client sends one id with every attempt. It names a frame before the first attempt, so a gateway
searches the log from there, and the leader remembers the rest. Order comes from a ticket: the gateway gets
one from the leader, then asks the kernel whether the client is still connected, then submits. Accepting a
change invalidates earlier tickets. Two options lost: looking the id up in the index would block changes
during a rebuild, and using the saved end as the fence would admit one change per commit.

**Cost.** One more round trip to the leader, one request to `/readyz`, and one descriptor in the gateway per
relayed client. A client without an id whose close never reaches the gateway's machine cannot be told from one
that still waits.

**Tests.** `tests/coordinator/test_changes.py`, `test_change_repeated_at_another_gateway_is_found_in_the_log`,
`test_ticket_is_used_only_if_the_client_is_still_connected`, `test_change_keeps_its_id_across_gateways`.

A second tester (a model) found that a stream of changes at one gateway starved those at a distant one. New changes
now wait, for at most 1 s, while an overtaken one fetches its next ticket
(`test_overtaken_change_precedes_new_ones_for_a_bounded_time`).
