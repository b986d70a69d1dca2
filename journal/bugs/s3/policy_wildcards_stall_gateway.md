# A policy's wildcards blocked a gateway's thread

**Status:** fixed.

**Found by:** model-run testing of bucket access.

**Symptom:** A valid policy of 20 KiB and one anonymous DeleteObjects blocked a thread for about 100 s.

**Cause:** A match costs the product of the pattern's and the value's sizes, and a batch evaluates the policy 2,000 times.

**Fix:** A request has a budget of steps, and is denied once that is used up ([policy-evaluation.md](../../decisions/policy-evaluation.md)).

**Cost:** A request that needs more is denied.

**Test:** `PolicyBudget.*`.
