# An owner that reached only its witness waited for a recorder for ever

**Status:** fixed.

**Found by:** model-run testing of the core.

**Symptom:** I/O hung, and no node failed the owner over, although the mirror and the witness were healthy.

**Cause:** The owner made the witness its mirror, and then needed a third host to store that generation (R21). It reached none.
The new mirror found it responsive.

**Fix:** After 1 s the owner also sends the request through its mirror. The recorder sees the owner as the sender and checks the
same ban, so this is the model's existing transition on another path. The owner and the witness need version 0.4: if
either runs an earlier one, I/O still waits until the partition ends or the owner is stopped. The recorder may run 0.3.

**Failed attempts:** None.

**Cost:** The method `relay_record`.

**Test:** `SmallFleetFailover.OwnerThatReachesOnlyItsWitnessIsRecordedThroughIt`, and the simulation's final partial partition,
which runs with nodes of version 0.2.0 omit.
