# Faults that need separate machines

## Questions, written before each cluster was started

1. **48 receivers, 8 machines, 18 cores.** SIGKILL keeps the kernel's unsynced writes, so no run on one machine has tested the `fsync` calls of the measurement log with free slots, or of the holders' segments.
   Does a power loss on every machine lose an acknowledged measurement or a saved map? And with five holders on three sites 20 ms apart, which the link emulator cannot arrange, do maps resume within 1 s of a site's loss?
   Neither answer depends on the fleet's size.
