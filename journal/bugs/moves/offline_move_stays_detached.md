# Without an orchestrator, an offline move to a dead node stayed detached

**Status:** fixed.

**Found by:** model-run review of the promises (B2).

**Symptom:** The volume refused I/O until an orchestrator ran, or until `fhv verb abort`.

**Cause:** Only an orchestrator timed a destination out.

**Fix:** The owner aborts an offline move after six consecutive checks, 10 s apart, without a subscription. It is the
abort of the verb, so the protocol is unchanged.

**Failed attempts:** None.

**Cost:** An offline move no longer outlasts a longer outage of its destination, even under a larger `--grace`.

**Test:** `OwnerRollsBackAnOfflineMoveToADeadNode` in tests/unit/node/ended_move_test.cpp.
