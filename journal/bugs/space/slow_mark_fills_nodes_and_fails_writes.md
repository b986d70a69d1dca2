# A slow mark fills the healthy nodes

**Found by:** a test of the core, with three nodes that were 70% full.

**Symptom:** The marked node's copies went to witnesses without room. Both filled to 100%, and tenants' writes failed with ENOSPC.

**Cause:** A planned failover accepted any witness with 2% of free space, whatever the volume's size.

**Fix:** The failover of a slow node's copy first reserves that size in the witness's ledger, within 90%. Without that or a spare, it is refused and repeated later. A maintenance needs only the changes, so it still reserves nothing.

**Cost:** Two more calls per such failover. A volume that fits nowhere else stays slow. Failovers that reserve at the same instant can together exceed the free bytes for one round trip.

**Test:** `Rebuild.SlowNodeKeepsACopyThatFitsNowhereElse`.
