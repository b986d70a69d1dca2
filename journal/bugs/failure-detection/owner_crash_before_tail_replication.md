# No failover before the owner had replicated its tail

**Status:** fixed.

**Found by:** model-run testing of moves and failovers.

**Symptom:** The volume refused I/O until the dead owner was retired.

**Cause:** The generation started with an unacknowledged tail that only the owner held, and a failover required the
start sequence.

**Fix:** A process that has been a copy in every generation since before that tail would have logged it before any
commit. Such a mirror takes over, keeps the start sequence, and lists the tail as discarded. A mirror that has restarted
since still waits: `discard_after_restart` in the model loses a write. `committed_sequence` alone is no proof, since it
omits a tail that a generation served without a further write.

**Cost:** None: earlier versions know discarded ranges.

**Test:** `StalledFailover.MirrorTakesOverWithoutATailThatItNeverReceived`, and the `discards` bounds of the model.
