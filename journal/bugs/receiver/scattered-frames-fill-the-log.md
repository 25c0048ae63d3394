# Scattered open frames fill a measurement log (open)

**Found by** a model reading the code, and shown by an independent tester (a model). Twelve of 32 receivers were off, and one of
the other radios missed one frame in 256. After 150 s of 2 ms frames, logs for 2,000 frames were full with under 400. During a later
outage, 95% of the measurements were refused as `log_full`. No acknowledged measurement is lost.

**Cause.** A frame's slot is fixed within a block of 256 frames, and a block is freed only when all of them are closed. The number
of blocks is limited to the capacity plus 256 spare ones: 1,818 by default. At 100 frames/s, filling them takes at least 77 minutes
in which frames that only absent receivers can decide keep arising.

**Why it is open.** Without the limit, the default log could grow to 27 GB and fill the disk, which stops every acknowledgement.
Packing the frames of several blocks into one needs a new stored format. Neither was built. The receiver reports its full log,
and the blocks are freed when the absent receivers return, or are retired and quarantined.

**Test.** `test_log_accepts_open_frames_up_to_its_capacity` is an expected failure with a stride of one block.
