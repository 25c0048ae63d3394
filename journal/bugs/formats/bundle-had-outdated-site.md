# A signed bundle had a moved receiver's old site

**Found** by an independent tester (a model). Five seconds after a receiver had moved 370 km in `cluster.toml`, a new
bundle had its old site and verified as authentic, while `verify --url` refused it.

**Cause.** Bundles of an interval used the list from the gateway's start. After a restart, bundles of frames before the
move had the new site.

**Fix.** Every bundle has the log's sites of its last frame. If they differ from today's, `verify --url` compares them
with the service's own bundle of that frame.

**Test.** `test_bundle_has_the_sites_of_its_last_frame_and_verifies_against_the_service`.
