# A new link got the previous link's acknowledgements

**Found by.** An independent tester (a model). The manual's radio without the package failed if an
Acknowledgement preceded Setup.

**Cause.** A commit answered whichever link was open.

**Fix.** A link gets answers only for measurements that were sent on it, so radios written from the
manual work unchanged.

**Cost.** None.

**Tests.** `test_new_link_gets_answers_only_for_its_own_measurements`.
