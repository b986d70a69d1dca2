# Puts that raced with a bucket's snapshot were never charged

**Status:** fixed.

**Found by:** a test of the tenants' quotas and suspensions with real processes.

**Symptom:** A token's snapshots held 35 to 55 MiB under a total quota of 2 MiB.

**Cause:** The bucket was measured before the cut, and only the charges of disks and trees were corrected afterwards.

**Fix:** The root's owner measures the cut, and completes the snapshot only once its charge covers that. It records the required bytes in the
catalog, and the request holds the difference and raises the charge. If that does not fit, the request deletes the snapshot. If the request has
crashed, the creation fails at its timeout of 30 s.

A first fix corrected the charge after the completion, so an orchestrator that was killed in between left a complete snapshot with the lower
charge. Measuring in each recount would cost a call per snapshot and range, and would find the excess only after it had been admitted. The owner
cannot take the difference by itself, since a refused hold needs a recount and the buckets' unused allowances.

**Cost:** One call per range for each snapshot of a token. After such a crash, the bucket's other snapshots and its restores wait or are refused for
up to 30 s. `SnapshotInfo`, `Create` and `CommitCut` each have one more field.

**Tests:** `test_bucket_snapshots_count_the_puts_that_race_with_them` and `test_bucket_snapshot_completes_only_with_the_charge_of_its_cut`.
