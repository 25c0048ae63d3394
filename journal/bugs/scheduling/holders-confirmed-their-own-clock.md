# The holders' clocks confirmed themselves, and left changes in the future

**Found by** independent testers (models), in four ways.

| Showed as | Cause | Fix |
|---|---|---|
| With three holders 2 s ahead, 1,331 of 1,501 frames were `insufficient`, up to 1.85 s before they ended | A quorum stored the offset of the cluster's clock as confirmed | It stores the frame's end against the time of the quorum, which the radios do prove. The timeout runs from that end |
| One change during a lead of an hour blocked all changes for an hour | It kept its frame, and later ones queued behind it | Unsaved changes move back with the clock, in order |
| After a leader's suspension, its next term closed frames late by that time | The offset outlived the term, and the monotonic clock had stopped | The offset ends with the term, or with the leader's links |
| After that fix, an outage that began during a stall stayed late by the stall | The first bound came from a quorum that the stall had delayed | A late frame sets no first bound |

**Cost.** A leader without a bound relies on the second-earliest holder's clock and half of the other nodes', as a new one always did.

**Tests.** `tests/coordinator/test_clock_lead.py`, and the mutant `holders-confirm-clock`.
