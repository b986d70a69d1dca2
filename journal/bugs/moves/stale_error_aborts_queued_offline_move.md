# A stale error aborted queued and paused offline moves

**Status:** fixed. No release had it.

**Found by:** model-run testing of moves.

**Symptom:** A minute after a network fault of 3 s, the owner aborted every offline move that was queued or paused.

**Cause:** The owner takes an idle move with an error for stalled, and the destination kept its last error until the copy ended.

**Fix:** A successful subscription clears the error of the previous one. Any other error ends once it has not recurred for 10 s,
if the transfer is paused, has advanced, or is queued behind one that advances.

**Failed attempts:** None.

**Cost:** None.

**Test:** tests/unit/node/waiting_move_test.cpp.
