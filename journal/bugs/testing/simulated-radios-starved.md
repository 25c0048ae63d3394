# Simulated radios fell behind on a busy machine

**Found by** the developers (models), who traced an overloaded `bench` run that used 77% of the measurements, and
`insufficient` frames in `chaos` runs without a fault.

**Cause.** One process drives up to 50 radios, and got the CPU share of one receiver. On a saturated machine it ran
seconds behind real time, so its receivers were rightly excluded as `late`. A real front end does not slow down.

**Fix.** Simulated radios have the coordinator's priority. The load that they offer no longer shrinks under overload.

The other servers' priority was too low. During `chaos --fault partition` at 800 receivers, each radio process got 0.3 of a
core, which only just keeps pace. They fell 8 to 16 s behind and stayed there, so every live frame was `insufficient` and was
recovered later, which kept the machine busy. Live maps returned 15 s after the same processes were given the higher priority.

**Cost.** It needs root, as the servers' priority does. Without it, a saturated machine still starves them.

**Test.** `test_radios_precede_their_receivers` in `tests/simulation/test_radios.py`.
