# A mirror that keeps pausing is copied again each time

**Found by:** a comparison with release 0.4.0 under repeated pauses.

**Symptom:** Three pauses of 10 s of a mirror of 128 MiB copied 390 MiB.

**Cause:** The node took its role back at once although its replacement was complete. That replacement was then deleted, and the next pause needed a new one.

**Fix:** If the replacement is complete, the node first stays in contact for 1 s per 2 MiB, up to the grace period. A pause of its process restarts that time. The data is then copied once.
Giving the role up for good was rejected, since each reboot would leave a host without its small volumes.

**Cost:** After a reboot, a host regains the copies that were already replaced up to 60 s later. The first backfill remains, which 0.4.0 avoided by leaving one copy for a minute.

**Test:** `Rebuild.IsNotRepeatedForEachPauseOfAMirror`.
