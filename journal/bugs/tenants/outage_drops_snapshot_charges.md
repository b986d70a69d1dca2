# The snapshots of an unavailable volume stop counting

**Status:** fixed.

**Found by:** a test of the tenants' quotas and suspensions with real processes.

**Symptom:** While both copies of a disk were down, a token created a disk in the quota that the first one's snapshots had filled, and the
tenant ended at 70 of 40 MiB. 0.5 counted no snapshots.

**Cause:** The charges are only in the volume's catalog. A recount replaces those of an unreadable catalog with what the snapshots store,
and stores the lower sum.

**Fix:** The key volume stores each volume's charges. The end of a snapshot's hold raises them, and a recount uses them for a volume that does not
answer. It corrects the others, but lowers one only if it is unchanged since before the scan, because a snapshot can have followed the scan.

**Rejected:** A recount that never lowers the sum while a catalog is unreadable would keep every deletion from freeing quota for as long as one volume is
down or detached.

**Cost:** One key per volume with a token's snapshots, and one more read per recount. While a node of 0.5 owns the key volume, it stores none; the next
recount after that does.

**Test:** `test_snapshots_of_an_unavailable_disk_still_count`.
