# A host with recurring shortages of CPU time was marked at each one

**Status:** fixed from the third shortage on, if they are up to 30 minutes apart.

**Found by:** [a drain on 100 hosts](mild_cpu_wait_marks_host_twice.md).

**Symptom:** Each mark rebuilt the host's copies elsewhere, and each end of one moved them back.

**Cause:** A mark ends after 15 healthy seconds, doubled per relapse. Shortages that are 10 minutes apart thus got seven marks before one lasted.

**Fix:** At a relapse for `cpu`, the node doubles the period until it is twice the healthy time since the previous shortage.

| option | judgement |
|---|---|
| A longer first period | Breaks the promise of 15 s, for every host that was slow once |
| No mark for a short shortage | Nothing shows its length in advance, and its tenants would wait |
| Keep the replacement copies after a return | Saves bytes, but keeps a third copy of a whole host, and every role still changes twice per shortage |

**Cost:** After a second shortage, a host stays empty for two to four times the pause, at most 64 minutes, unless it is uncordoned. The second mark remains, since one shortage shows no interval.

**Test:** `SlowHost.RecurringShortageOfCpuTimeIsMarkedAtMostTwice`.
