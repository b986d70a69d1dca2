# Two unrelated dead hosts keep a restarted volume stopped

**Status:** fixed, in fleets of six hosts or more. Three dead hosts can still leave a copy unconfirmed.

**Found by:** model-run testing of the core under faults.

**Symptom:** All three members of a volume restart, and one of them had missed two generations. While two other hosts are down,
or removed but still in a `cluster.toml`, the volume does not resume. Starting one of them, or retiring both, ends the wait.

**Cause:** Such a member looks like one with an old disk, so the volume searched the fleet for a later generation. That search
[tolerates one host](unrelated_host_blocks_restart.md).

**Fix:** Two copies that their [keepers confirm](../../decisions/old-disks.md) need no search.

**Failed attempts:** bbd0cbd trusted such a member. A review found that it thereby allowed that fork, which 0.3.0 had prevented.
It was reverted, because a second owner is worse than an outage that has a remedy.

**Test:** `DeadHost.ConfirmedCopiesRestartAfterMissedGenerationsWithoutTwoHosts`.
