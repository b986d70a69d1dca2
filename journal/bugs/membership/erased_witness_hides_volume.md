# After a witness's disk was erased, `node retire` banned both copies of a hidden volume

**Status:** fixed.

**Found by:** model-run testing of drains and retirements.

**Symptom:** A volume had both copies in one rack, and its witness restarted with an empty disk. That rack was cut off, and the name
index lost its majority. `scan` reported `complete: true` without the volume, and `node retire` banned both running copies without
`--powered-off`.

**Cause:** Without the index, `can_hide_all_members` required three unresponsive hosts. `can_hide_volume` allowed for a lost record,
but assumed that the other two are in different racks.

**Fix:** `can_hide_all_members` adds the records that may be lost to the unresponsive hosts, and ignores racks. Lookups, the list of
volumes (and so `key revoke`) and ListBuckets apply the same count when the index cannot be read. A drain of a dead node first tries
to rebuild an unreadable index. [A removed witness](removed_witness_hides_volume.md) has the same fix.

**Failed attempts:** None.

**Cost:** While a node awaits its audit and two hosts are unresponsive, a scan reads the index. If that fails, those operations are refused.

**Test:** `LostWitness.ErasedWitnessDoesNotProveAbsenceOfCopiesInOneRack`.
