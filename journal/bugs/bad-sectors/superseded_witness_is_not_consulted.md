# A read failed for good although the witness's former copy had the sector

**Status:** fixed.

**Found by:** the simulator's test of degraded reads, once a change of the pull window let its backfill end before the former mirror returned.

**Symptom:** A backfill had carried a lost sector along. From the next generation on, a read of it gave `EIO` until the replaced node offered the sector by itself.

**Cause:** A read consulted only backfill sources and a [displaced witness](displaced_node_withholds_sector.md). That generation lists no backfill source, and an operator's failover records no displacement.

**Fix:** A read also consults a witness that the volume's history shows as a copy.

**Cost:** While such a witness is down and not replaced, the read of a sector that both copies have lost is refused as `busy`, even if that node has deleted its copy.
A former copy that is neither the witness nor a backfill source was [added later](former_copy_is_not_consulted.md).

**Test:** `DegradedRead.SupersededWitnessIsConsultedInLaterGenerations` and `FailureIsFinalOnceTheWitnessHasDeletedItsCopy`.
