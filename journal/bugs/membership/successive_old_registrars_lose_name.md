# The name index lost a live volume after every registrar had returned with an old disk

**Status:** fixed.

**Found by:** the simulator.

**Symptom:** All six registrars restarted with old disks, one after the other and with no rebuild in between. The next rebuild kept
the empty index. `retire` then took a live volume for deleted, until an orchestrator's hourly comparison.

**Cause:** A rebuild that had a quorum copied only the registrars' entries. A quorum tolerates one old disk.

**Fix:** A rebuild also merges the names from a scan, unless a majority of the registrars has not restarted.

**Cost:** One scan in the first rebuild after a restart of the fleet.

**Frequency:** With the fix reverted, 4,000 later seeds with drains lost no name, so only the directed test shows it.

**Test:** `LostRecord.RebuildRestoresANameThatSuccessiveOldDisksHaveRemovedFromEveryRegistrar`.
