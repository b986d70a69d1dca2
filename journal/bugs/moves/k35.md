# A drain no longer moved away from a slow destination

**Status:** fixed.

**Found by:** a model-run comparison of drains with version 0.2.0.

**Symptom:** With six nodes at 100 Mbit/s, one of them at 2 Mbit/s, one or two of 12 disks of 24 MiB were still moving
to that one after 45 s, in 6 of 6 runs.

**Cause:** The drain did redirect all its moves. The idle host was then no longer measured, counted as a typical one,
and attracted other moves. Redirecting those again used up the budget of aborts. Besides, once the other hosts had
finished, the slow link itself became the typical one.

**Fix:** An idle host keeps the rate that it last reached, if that is under a quarter of the typical rate. The rate of
the hosts that have finished is the typical one if the others reach under a quarter of it. The same case takes 13 to 14
s, in 6 of 6 runs.

**Failed attempts:** The second rule alone changed nothing, since the budget was already spent.

**Cost:** None.

**Test:** `SendsNoMoveToASlowHostThatItHasRelieved` and `RelievesASlowHostAfterTheOthersHaveFinished` in
tests/unit/orchestrator/redirect_plan_test.cpp.
