# The first step of archiving waited for a state that never comes

**Found by.** An independent tester (a model). After the radios had stopped, the count of frames awaiting recovery
grew for good, although the guide said to wait until it is zero.

**Cause.** An absent radio may still resend, so its frames rightly stay open. The guide had the steps in the wrong order.

**Fix.** It waits before stopping the radios, and then checks that only the range since then is open.

**Cost.** None.

**Test.** None: only the guide changed.
