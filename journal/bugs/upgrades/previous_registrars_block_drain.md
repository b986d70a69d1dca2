# During the upgrade to 0.4, a dead host cannot be drained if a node was ever removed

**Status:** obsolete.

**Found by:** model-run testing of upgrades.

**Symptom:** A 0.3.0 fleet has retired and removed two nodes. Two of its seven nodes are upgraded, and one host dies. Its drain fails
with `the name index cannot be read`, and `node retire` needs `--powered-off`. No data is lost.

**Cause:** Since [removed nodes count as lost records](../membership/removed_witness_hides_volume.md), one unresponsive host can hide a volume,
so the drain lists the index. Registrars of 0.3.0 ignore the pages of a query. By the code, `key revoke` and lookups of an absent id
need the same read. One removal suffices while a restarted node [awaits its audit](../membership/lost_records_are_not_summed.md).

**Fix:** Release 0.5 does not run beside 0.3, so every registrar can list its entries.

**Test:** None remains, since no fleet can mix those releases.
