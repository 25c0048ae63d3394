# A time label is proven, early or unproven

**Problem.** A receiver had to call each measurement valid or invalid. After a reboot or a suspension it cannot know when one arrived, so it
guessed from its wall clock and from gaps in the radio's frames. Four expected failures showed both errors: mislabelled frames in maps, and correct
ones refused or `invalid` (`clock-ahead-at-boot.md`, `clock-step-then-suspension.md`, `suspended-receiver-refuses-radio.md`). Each has two histories with equal
observations, so no better guess existed.

**Decision.** A third answer, and only inferences that hold in both histories.

| Evidence | Shows | Why a suspension cannot falsify it |
|---|---|---|
| The cluster's time, read before the arrival in the same boot | Proven | A suspension only makes the true time later |
| A probe sent after the arrival | Early | A suspension only makes the true arrival earlier |
| The stored frames' offset, the cluster's and the radio's present one all agree | Proven | A suspension raises the last two and not the first |

Anything else is unproven. That closes no frame, and is used only by a recovered map without a proven quorum, which lists those receivers.

## Options

| Option | Result |
|---|---|
| Prove a run if the radio's offset is unbroken at the reply (the first design) | A radio that is frozen with its receiver keeps its offset, so any longer suspension would prove early frames. The run must also match the cluster's clock. The cost: a radio that is over 0.2 s late proves nothing afterwards |
| Prove a run whose offset matches the cluster's, without seeing the radio again | A step and an equal suspension pass. It needs no correction, so it is the likelier coincidence |
| Take the first punctual frame as that sighting | The backlog of a radio that is ahead passes through the punctual offsets. Two punctual frames must be 0.1 s apart. Only tasks for the unproven frames wait for that |
| Judge only the last run | Jitter, gaps and a stepped interval would leave ordinary frames unproven. Every run after the first matching one is comparable |
| Treat any run under 1 s old as a backlog, as before | Up to 1 s of early frames before a suspension would be proven with the burst after it. A backlog is now a run with at most 10 frames (at 10 ms) at one offset |
| Keep no clock reading across a process restart, as before | Two restarts in one outage would depend on the radio's return. The state file has the bound, valid for its boot. It is rewritten about every 100 s |
| Let the wall clock widen the tolerance by 200 ms, as before | Radio and receiver usually share that clock, so it excused exactly the error that is tested. `clock_tolerance_ms` does that openly |
| Keep refusing a radio that was proved ahead, as before | That is a guess once the cluster is gone. Each refusal has its own probe, at most two a second |
| Store at once and refuse nothing | A healthy cluster would acknowledge early frames, and the radio would learn nothing |
| Let any later measurement replace an unproven one | A clock that steps back would destroy acknowledged, correct frames. Only a proven one does, and any replaces an early one |
| Have receivers flag each payload as unproven | A change to every sum. The coordinator instead asks twice, and marks whoever did not contribute the first time |
| Override the state file by a slot's revision | Wrong after a second replacement. The state file lists a frame as unproven until its replacement is on disk, so a crash errs on the safe side |

## What remains

- A pause that the wall clock does not show can hide a lead of the same length, or up to 10 early frames just before it.
  [Any other suspension](../../bugs/receiver/suspension-proved-early-frames.md) leaves them unproven.
- Frames that arrive between two reboots without any contact with the cluster are unproven, although the wall clock used to judge most of them correctly.
- A wrong label that arrives after its frame has begun equals a delayed measurement.

**Wrong guess.** I expected few tests to depend on trusting old frames. About 50 sent frames from seconds ago to a receiver that had never heard the cluster.
Their drivers now give it the time first.

**Tests.** `test_no_unmarked_map_uses_an_early_measurement` (whole clusters), `test_no_early_measurement_is_proven_and_no_correct_one_is_lost` and
`test_ordinary_faults_leave_no_measurement_unproven` (one receiver). The simulator's power losses now restart the monotonic clock.
