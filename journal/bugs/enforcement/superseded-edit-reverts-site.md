# A gateway with a superseded edit reverted a site

**Found by.** An independent tester (a model).

**Symptom.** A site was edited in two gateways' files, then corrected only in the running one's. Starting the other
restored the wrong site, 108 km off.

**Cause.** `index_sites` took any difference from a gateway's previous list for a new edit. A gateway that saved its
list late because of a partition had the same effect.

**Fix.** A list has the time of its edit: when the running gateway saw it, or else the file's modification time. An
entry loses to another gateway's later edit. A copy or an unrelated edit also advances the modification time, so a start
never restores a site that was replaced since that gateway's previous list. Lists of release 0.3.0 keep their effect.

**Cost.** Attachments of version 3, and one index rebuild. A deliberate return to a replaced site must be made in a
running gateway's file, or in that of the gateway that replaced it. [site-edits-were-misordered.md](site-edits-were-misordered.md)
has later corrections.

**Tests.** `tests/migrations/test_site_lists.py`, and `test_list_with_a_superseded_edit_reverts_nothing` in
`tests/gateway/test_licence_areas.py`.
