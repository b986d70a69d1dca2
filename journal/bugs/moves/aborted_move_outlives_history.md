# An aborted move committed after 32 later moves

**Status:** fixed.

**Found by:** model-run stress testing.

**Symptom:** A destination that returned after 32 later moves, or 32 later aborts, completed its aborted move.

**Cause:** Both lists of ended moves kept 32 ids, and a missing id counted as a running move.

**Fix:** A node drops its move when it installs a full list that no longer has the last id of its previous list, since
ids may then be missing between them. A generation's aborts are never trimmed: the 16th starts a new generation.

**Cost:** A move whose destination is away for 32 other moves ends, even without an abort. No format changes.

**Test:** `EndedMove.AbortOutlastsTheListOfEndedMoves` and `AbortOutlastsManyLaterAborts`.
