# After a slow mark, I/O waited for the slow host although the owner was back

**Status:** fixed for an owner that returns. Open for one that is lost during the backfill.

**Found by:** reading the failover's code, and then the simulator.

**Symptom:** The owner crashed during the backfill that followed a slow mark, and restarted 10 s later. The volume served nothing until the slow host had pulled all writes since the mark, which takes 80 s for 8 MiB at 100 kB/s.
The backfill also began only after 1 to 5 s, and paused for up to a minute once the mark had ended.

**Cause:** The slow host had become the owner by R12, and nothing revised that choice. The backfill's schedule could not tell a slow node from one that had been down.

**Fix:** While its owner merges, the mirror looks once a second for a superseded copy that has every commit, and then replaces the owner with an ordinary ballot. A backfill whose space a slow node's failover has reserved starts at once, and never pauses.

**What remains:** If the owner stays down, only the slow host has the old data, and only the mirror the new.

| option | judgement |
|---|---|
| Keep the slow copy until the new one is complete | The tenants would stay slow for the whole copy, against the 10 s of a mark |
| The slow node pulls the new writes during the backfill | A pull omits what has been overwritten since, so that copy would no longer be a state that the volume ever had. It is the last one if both others are lost. Nor does it help a tenant that outpaces the slow link |
| The mirror finishes its backfill instead, if that is shorter | At most halves the longest wait, and only for a tenant that writes as fast as the backfill copies |
| An owner that serves while it has gaps | It breaks R3: every command reads the local index without waiting. Its reads would still cross the slow link |

**Cost:** A mark that ends during the backfill no longer saves the rest of it.

**Tests:** `Rebuild.FormerOwnerTakesOverFromASlowNodeThatMerges`, `.MergeContinuesIfTheFormerOwnerFailsAgain` and `.ContinuesAfterTheEndOfASlowMark`; `SilentHosts.FailNoWriteWithARetryTimeout`.
