# A gateway listened on one address of its name

Found by an independent tester (a model).

It bound the first result of the lookup. It now uses `open_listeners`, as other nodes do.

Test: `test_gateway_listens_on_every_address_of_its_name`.
