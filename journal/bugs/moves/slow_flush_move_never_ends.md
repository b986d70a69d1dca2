# A move to a node with slow flushes never ended under a busy writer

**Status:** fixed.

**Found by:** model-run testing of the fixes in 0.4.0.

**Symptom:** With flushes of 1 s on the destination, the move neither committed nor aborted, and stalled the writer for 0.7 s
every few seconds.

**Cause:** The owner broke the stream of live mutations once writers had waited 0.75 s for it. Each new stream left a gap, so no
handoff began, and none counted as failed.

**Fix:** Once the destination has the old data, that limit doubles with each stream that stalls soon after its start. A stall of 3 s
then aborts the move. The owner and the destination need version 0.4.

**Failed attempts:** With limits of up to 15 s, a node with flushes of 4 s became owner, and was failed over again and again.

**Cost:** While such a destination catches up, writers wait for its flushes.

**Test:** `SlowDestination.MoveUnderLargeWritesCommits` and `MoveUnderLargeWritesIsAbortedIfNoLimitSuffices`.
