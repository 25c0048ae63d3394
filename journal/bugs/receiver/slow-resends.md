# Resends were acknowledged slowly without a coordinator

**Found by.** An independent tester (a model). A backlog of 15,000 frames was acknowledged after 11
s.

**Cause.** The radio's link is read when a request wakes the receiver. Without requests it was read
once per timer.

**Fix.** The link is polled whenever the last request is over 200 ms old.

**Cost.** One wake-up per frame while no requests arrive, or while they are that late.

**Tests.** `test_radio_is_read_without_delay_while_no_requests_arrive`.
