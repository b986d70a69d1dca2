# A gateway took live volumes for deleted after a short outage

**Status:** fixed.

**Found by:** model-run testing of membership changes.

**Symptom:** A gateway whose cluster.toml predated a volume's nodes failed its I/O with `EIO` after an outage of a few
seconds.

**Cause:** The entries that it had learned from peers had expired, so its search asked no member. That every known node
lacked the volume counted as its deletion.

**Fix:** A search by id gives `not_found` only if the name index also lacks the volume's root. Otherwise it needs a
deletion record, and is retried. This covers shards and NFS handles too.

**Cost:** A volume whose records are all lost stays unreachable, rather than deleted, until its name is released.

**Test:** `StaleInventoryTest.VolumeOnUnlistedNodesIsNotReportedAsAbsent` in `tests/unit/client`.
