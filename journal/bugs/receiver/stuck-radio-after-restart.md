# A stuck radio's buffer was valid after its receiver restarted

**Found by.** An independent tester (a model). Twelve stuck radios put an ended channel into a map
at each restart of their receivers.

**Cause.** The previous values were only in memory, or in the slot of exactly the preceding frame. A
refused measurement cleared them.

**Fix.** A measurement is compared with the radio's last one, stored or refused. The newest slot
stays on disk when it is discarded. `Setup` asks for one closed frame, which covers a radio that
gets stuck while its receiver is down.

**Cost.** One more resent measurement per connection.

**Tests.** `test_repeated_buffer_is_invalid_after_a_restart_and_a_gap`,
`test_repetition_of_a_closed_frame_is_invalid`.
