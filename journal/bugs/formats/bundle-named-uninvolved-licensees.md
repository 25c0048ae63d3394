# A hopper's evidence named uninvolved licensees

**Found by.** An independent tester (a model).

**Symptom.** The signed bundle listed every licence between the lowest and the highest hop as "in force on these frequencies", once 240,021 of them.

**Cause.** Licences were selected by the incident's outer edges.

**Fix.** They are selected by its channels, which the manifest now lists. The incident is read in the export's own job. The description also says if it was ongoing, or still being recovered.

**Cost.** None. A licence that covered one of the channels at another time of the incident is listed, and the description says so.

**Tests.** `test_bundle_of_a_hopper_has_only_the_licences_of_its_channels` and the next one in `tests/gateway/test_evidence.py`.
