# An empty holder with a wrong list of holders

**Found by** an independent tester (a model), who replaced a server with an edited `cluster.toml`.

| Holders listed | Effect | Cause |
|---|---|---|
| 3, 4 or 6 | `status` told the operator to change the gateways' correct files | It took any holder's count for the log's |
| The same | The holder refused the corrected file | It had stored its own count, which no coordinator shared |
| 1 | 130 and 235 acknowledged frames were lost | That server's coordinator and holder started a second log, and the receivers followed its leader |

**Fix.** `status` names the holder if another one agrees with the gateway. A stored count binds only after a promise. The handshake on an
aggregator's links compares the number of holders, so the leader of a second log reaches no receiver with a correct file.

**Cost.** `Hello` has one more key on those links, and the sites' files must list all holders, as `package` writes them. A holder that has started
a second log still needs its database removed.

**Tests.** `test_holder_with_another_holder_list_is_named`, `test_holder_count_that_no_coordinator_shared_can_be_corrected` and
`test_aggregator_refuses_a_node_with_another_number_of_holders`.
