# A backfill fills a witness that has no room for it

**Found by:** a test of the core, with one crash.

**Symptom:** The witness became the mirror, and backfilled up to its last free byte beside the move that replaced it. An unrelated volume got ENOSPC.

**Cause:** A backfill never compared its size with the free space.

**Fix:** It learns its size from its first reply, and waits until that fits beside the running transfers. It uses the last tenth of the node only after the grace period, and if no move replaces the mirror.
The running transfers stand in for reservations, because every write walks the ledger, and a node can have hundreds of backfills.

**Cost:** A copy that fits only into that tenth is rebuilt after 60 s instead of 1 s. One that does not fit asks for its size every 10 s. The check ends with the displacement.

**Test:** `Rebuild.DoesNotFillAWitnessThatLacksRoom` and `UsesTheHeadroomOnlyAfterTheGracePeriod`.
