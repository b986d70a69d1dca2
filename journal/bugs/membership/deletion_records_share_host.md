# Deleted volumes returned after drains and one host's loss

**Status:** fixed.

**Found by:** model-run testing.

**Symptom:** After three hosts with four nodes each were drained, one host had all records of about one deletion in 14. When it died,
those volumes returned as `unknown` and blocked drains. If a name had been reused, `fhv volume delete` then deleted the live disk.

**Cause:** `add_deletion_copies` counted nodes, and took consecutive ones of the inventory. A former member's residual record was
enough to list a volume. `find_volume` preferred the live one of two volumes.

**Fix:** Deletions are copied until three hosts store them, in further racks first; an orchestrator's audit spreads those that 0.4.0
has left on one host. A scan omits a volume that only former members report and that the name index lacks, so the loss of all three
records is harmless too. A deletion or a restore refuses a name that two volumes have, and `volume delete --id` selects one.

**Cost:** A deletion or a restore waits for every node's answer, or for 0.5 s beyond the last one.

**Test:** tests/unit/fleet/deletion_record_test.cpp.
