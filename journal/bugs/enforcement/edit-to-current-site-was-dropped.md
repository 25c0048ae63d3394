# An edit to the current site lost to an earlier edit

**Found by.** A developer (a model), by reading the code.

**Symptom.** A gateway's file was edited to the site that another gateway had already saved. A third edit, made between the two and
saved last, won. Saved earlier, it lost.

**Cause.** The index kept only edits that changed a site, so nothing had the latest edit's time.

**Fix.** From attachments of version 5, it also keeps a running gateway's other edits (`confirmed_ids`). They start no new period of
sites or regions. No index is rebuilt.

**Test.** `test_edit_to_the_current_site_supersedes_an_earlier_one` in `tests/migrations/test_site_lists.py`.
