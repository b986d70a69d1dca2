# A slow mark kept a node's volumes on one copy for 15 minutes after its maintenance

**Status:** fixed.

**Found by:** a suspicion from a rolling restart, and then the simulator.

**Symptom:** `node maintenance --end` took 901 s. Meanwhile the node's volumes had one complete copy, and afterwards it never got its roles back.

**Cause:** A slow node takes no role back, but its substitutes kept the long grace period of the maintenance, and the command waited for the returns.

**Fix:** A node that is slow after its maintenance has the owner make its displacement an unplanned one, so the backfill starts and the return follows the mark. The command waits only for that backfill.

**Cost:** An owner of 0.5 ends the displacement instead, and `rebalance` then returns the data.

**Test:** `Rebuild.StartsIfASlowMarkOutlastsAMaintenance`.
