# A sector that only a displaced node had counted as lost

**Status:** fixed.

**Found by:** a review of repairs.

**Symptom:** After the backfill, a read of that sector gave `EIO` while the displaced node was down. It still did after the node's
return, for as long as another move of the volume lasted.

**Cause:** A read consulted former copies only while the mirror was incomplete. A displaced node offered its sectors only
once the owner had admitted its return.

**Fix:** A read also consults a displaced witness, and is retried until that node answers, is retired, or loses that role. A node whose
return is refused offers its sectors before each further attempt.

**Failed attempts:** None.

**Cost:** Such a read waits instead of failing. The offer starts one comparison of the substitute mirror with the owner per generation.

**Test:** `BackfilledLoss.IsFinalOnlyOnceTheReplacedNodeIsRetired` and `IsRepairedByANodeThatWaitsBehindAnotherMove`.
