# One holder's clock invalidated genuine evidence

**Found** by an independent tester (a model). After one holder's clock was two days behind for 12 s,
no bundle with those frames verified.

**Cause.** The holder signed with a time outside its certificate's validity. The leader stores only
the first majority of signatures, and `verify` failed at any invalid checkpoint.

**Fix.** Such a holder signs with the frame's time, or not at all if that is outside too. An invalid
checkpoint inside the records covers nothing, so a later one can prove frames that are already stored.

**Test.** `test_holder_whose_clock_is_outside_its_certificate_signs_validly`,
`test_later_checkpoint_covers_the_frames_of_an_invalid_one`.
