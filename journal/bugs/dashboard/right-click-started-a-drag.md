# A right click on the waterfall started a drag without an end

**Found by** an independent tester (a model). After the context menu closed, the view followed the pointer until the next click.

**Cause.** Any button started a drag, and only `pointerup` or `pointercancel` ended it. A context menu sends neither.

**Fix.** Only the primary button starts it, and the loss of the capture ends it. `[` and `]` also work with Alt alone, as some
Mac layouts type them; that was not tried on a Mac.

**Tests.** `test_press_that_opens_a_context_menu_starts_no_lasting_drag` and the one after it, in `tests/gateway/test_dashboard.py`.
