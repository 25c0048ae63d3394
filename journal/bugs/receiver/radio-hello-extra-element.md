# A radio's `Hello` with an extra element was refused

**Found** by an independent tester (a model). The ingest protocol promises that extra array elements
are ignored.

**Cause.** Every `Hello` was decoded as a node's, whose next element is a version string.

**Fix.** A radio's is decoded as `IngestHello` only.

**Test.** `test_extra_elements_of_a_radio_hello_are_ignored`.
