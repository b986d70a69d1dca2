# A congested link aborted the moves of busy disks

**Status:** fixed. No release had it.

**Found by:** model-run testing of the fix for [slow flushes](slow_flush_move_never_ends.md).

**Symptom:** During 20 s of congestion on the destination's link, the owner aborted 9 to 16 of 16 moves, and its log blamed the disk.

**Cause:** Each stall of the stream counted towards the abort, also the time in the connection's queue.

**Fix:** Stalls count only once the destination has seen a flush of its own take over 250 ms during the move.

**Failed attempts:** None.

**Cost:** The destination samples its disk at each subscription, so it can notice a slow one a few seconds later. As in 0.3.0, a move
does not end while the link stays too slow for its writer.

**Test:** `SlowDestination.MoveUnderLargeWritesOutlastsACongestedLink`.
