# Many TLS handshakes at once

**Problem.** With `--tls`, "25% paused 5 s" had a p99 of 1.0 to 1.8 s against a limit of 200 ms. The pause
outlasts the link timeout, so 200 receivers return to 600 closed links.

A handshake took 7.6 ms of CPU in a loop, half at each end, because the test machine's OpenSSL
configuration prefers P-384. A trace showed 32 ms per returning receiver, aggregators blocked for
up to 180 ms (long enough to count as dead), and radios a quarter of a second late.

## Options

Each row adds to the kept rows above it. Figures are the latest map at the return, in ms, over four
pauses in one run. The runs did not alternate, and had up to 1.7 cores of steal.

| Change | Result |
|---|---|
| None | 1,093–1,899 |
| Session resumption (not built) | In the loop, 8.6 ms against 7.6: the key exchange remains |
| A cheaper group than the host prefers (not built) | It would override the operator's cryptographic policy |
| Keeping the link of a paused process (not built) | Needs a protocol change, and does nothing for restarts |
| A step serves one handshake, and every open link (kept) | 1,305–3,073. No aggregator counted as dead, but the cores were still full |
| A dialer waits 10 s for a handshake, as without TLS, instead of redialing every 2 s (kept) | 1,533–2,062 |
| A resumed receiver first waits 0 to 1 s, by its id | 145–231 |
| The same, 0 to 2 s (kept) | 124–137; at the pause 172–237 |
| Hints go on during a straggler timeout (kept; eight pauses) | 129–189; at the pause 149–195 |

So only spreading the work helped this fault. It costs a paused receiver one more second on average.
Alternating runs of `chaos --tls`, two pauses each, gave a p99 of 1,132, 1,318, 1,664 and 1,334 ms before
(7e313f0; a third run never became healthy under steal), and 147, 157, 148, 142, 155 and 141 after (0129eec).

## What the full suite with TLS then showed

| Symptom | Cause | Change | Result |
|---|---|---|---|
| 360 receivers back after a minute: 6.8 and 8.5 s, limit 6 | `Setup` gave up on a request after 200 ms, while the aggregator's handshake was queued. Radios then resent their whole backlog | It waits 1.5 s | 3.1 s; one radio resent |
| Radios 50 ms late while their receivers were down | OpenSSL made a key for every refused connection | `Hello` waits for the connection | The latest map during the outage: 233, then 184 ms |
| One receiver had no radio for 10 s | The answer arrived between a blocked write and a read. The read finished the handshake, and no event sent `Hello`. The 2 s redial had hidden this | No read after a blocked write | A test forces that order |
| Around an aggregator's outage, 77–94% of maps were complete, not 95–99% | With interleaved handshakes, receivers returned one by one to a primary that was still busy | They stay with the backup until the primary has gained no new link for 0.6 s | Killed: 99.6–99.8%. Frozen: 94–96% |
| All receivers paused 4 s: 545 frames `insufficient`. Before the spreading, half paused 4.5 s lost 537 | Reconnection counted against the 5 s timeout | The timeout doubles while new receivers arrive | None lost |

At first any reconnection postponed those last two timers, so one flapping receiver kept a primary idle
for good, and delayed the report of a real outage to 10 s. Each receiver now counts once.

The last full pass with TLS, on a host that took up to 1.2 cores, gave 206 ms for the 25% pause: the margin
is thin. After its power loss, 36 maps listed 17 receivers as `offline`. The suspected cause is the new
settling rule, which could move receivers just after the backlog opened; the run had no trace. Gathering
now waits for it. Five power losses then used every measurement, but so had two before the change.

## Cheaper handshakes instead of the wait

CPU per handshake in ms, in a loop of 100, with OpenSSL 3.0 on a host that lists P-384 first:

| Group | Dialer, listener | With resumption |
|---|---|---|
| P-384 | 5.7, 5.6 | 4.6, 5.4 |
| P-256 (kept) | 1.6, 1.5 | 0.6, 1.4 |
| X25519 | 1.5, 1.5 | 0.5, 1.3 |

A dialer now offers only P-256, the curve of the certificates. This overrides the host's order of groups,
which was rejected above, but not from OpenSSL 3.5 on, whose default is post-quantum. Resumption saves the
listener almost nothing. The wait of 0 to 2 s is deleted; the 25% pause at 800 receivers was not timed again.
