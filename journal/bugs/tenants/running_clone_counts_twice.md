# A running clone counted twice

**Status:** fixed.

**Found by:** a review of the quota's holds.

**Symptom:** While a clone of 30 MiB ran under a total quota of 40, a disk of 10 MiB was refused as busy, after any recount.

**Cause:** The clone's hold counted, and so did its claim in the scan.

**Fix:** A hold lists its volumes' names and bytes. A recount reads those before its scan, and leaves that much of each named disk or tree to the hold, which
is added when it ends or expires. Ending the hold at the claim, as an import does, would leave a gap when a clone gives up its claim and tries other nodes. A
hash instead of the name would let a tenant hide a volume by a collision.

**Cost:** A hold stores up to 1,024 names. Further volumes of one command still count twice while it runs.

**Test:** `test_running_clone_counts_once`.
