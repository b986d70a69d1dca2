# A clone failed if its owner crashed after its copy was complete

**Status:** fixed.

**Found by:** model-run testing of backups.

**Symptom:** A command that created several clones exited 1 for those whose node crashed while the others were still
copied. The created ones were correct.

**Cause:** Only a failure during a copy was retried. All clones are activated after the last copy, where `unreachable` was
final, and a frozen owner left the outcome unknown.

**Fix:** After the last copy, the creator probes the node of each copy, and starts the clones of an unresponsive one again.
Any creation also retries an activation that was never sent. One whose reply is lost still reports an unknown outcome, since the
volume may exist. The first error line of a command for several volumes now names its volume.

**Cost:** One more round trip per batch of clones, and per import.

**Test:** `CloneActivation.SurvivesANodeFailureAfterTheLastCopy`.
