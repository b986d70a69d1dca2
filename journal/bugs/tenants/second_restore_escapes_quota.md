# A restore that followed a pending one escaped the tenant's quota

**Status:** fixed.

**Found by:** reading the admission of restores, and reproduced with two consecutive API requests.

**Symptom:** A bucket's restore that the quota refused was accepted if it was requested during the restore of another snapshot. It began if that one had just ended, or was blocked.

**Cause:** The admission measured no growth while any restore or import was pending, since a locked bucket does not report its usage.

**Fix:** The growth is measured from the pending restore's snapshot, with which a locked bucket already counts, or from 0 if that is unreadable.

**What remains:** A replacement holds only that difference, and the hold of the replaced restore expires after two minutes.

**Cost:** Near the quota, a blocked restore may be replaced by a larger snapshot's only after the quota is raised.

**Test:** `test_restore_that_follows_a_running_one_fits_the_quota`.
