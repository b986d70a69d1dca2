# Puts that raced with a bucket's snapshot were never charged

**Status:** fixed.

**Found by:** a test of the tenants' quotas and suspensions with real processes.

**Symptom:** A token's snapshots held 35 to 55 MiB under a total quota of 2 MiB.

**Cause:** The bucket was measured before the cut, and only the charges of disks and trees were corrected afterwards.

**Fix:** The request measures the cut, holds the difference, and raises the charge with a repeated `Create`. If that does not fit, it
deletes the snapshot. Measuring in each recount instead would cost a call per snapshot and range.

**Cost:** One call per range for each snapshot of a token. An orchestrator that dies between the cut and the correction leaves the lower
charge.

**Test:** `test_bucket_snapshots_count_the_puts_that_race_with_them`.
