# `provision` accepted a second spelling of a region

**Symptom.** `provision --region insel` beside `Insel` made a region of one receiver. Every map was partial while it was absent.

**Cause.** Only `init --locations` and site commands compared spellings.

**Fix.** `provision` shares the site commands' check, against the regions in `cluster.toml`.

**Test.** `test_added_receiver_cannot_respell_a_region`.
