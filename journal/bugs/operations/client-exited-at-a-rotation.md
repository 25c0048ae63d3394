# A running client exited during an authority's rotation

**Found by** an independent tester (a model). `watch` ended with "check authority_path" when the gateways restarted, although its file had both authorities.

**Cause.** `Subscriber` read the file once.

**Fix.** After a failed verification it reads the file again, and repeats the attempt. A retired authority stays trusted until the client restarts, as before.

**Test.** `tests/client/test_authority_reload.py`.
