# One killed monitor stopped every node

Found by an independent tester (a model).

`up` took any monitor's exit for a failed start. It now replaces the monitor, which restarts only its own nodes.

Test: `test_killed_monitor_is_replaced_while_other_nodes_keep_running`.
