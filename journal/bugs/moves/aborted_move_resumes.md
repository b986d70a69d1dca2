# An aborted move resumed after a failover

**Status:** fixed.

**Found by:** model-run testing of moves and failovers.

**Symptom:** A move whose abort had exited 0 committed when its destination returned, and attached a detached volume.

**Cause:** Only the owner stored the abort, and a failover drafts the successor from the mirror's record.

**Fix:** An abort succeeds once the unsealed mirror has stored it too. If the mirror does not confirm that, the abort
becomes a `rollback` generation. Making every abort a generation was rejected: it would interrupt I/O, and refuse the
seed that callers send next with the same generation.

**Cost:** One round trip and one sync per abort. A new exchange action, which an earlier mirror refuses, so that the
abort becomes a generation.

**Test:** `EndedMove.AbortSurvivesAFailover` and `AbortThatTheMirrorDoesNotStoreSurvivesAFailover` in `node_test`. The
simulation checks that no aborted move commits.
