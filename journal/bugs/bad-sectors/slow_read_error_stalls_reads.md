# A read of a bad sector waited for four of the disk's timeouts

**Status:** fixed.

**Found by:** model-run fault testing of the core, on a disk that reports `EIO` after 10 s.

**Symptom:** A tenant's read took 40 s, although the mirror had the data.

**Cause:** The store repeated a failed read three times, however long the first attempt had taken.

**Fix:** No retry starts after 1 s, since such a disk has made its own. The read took 10 s. Asking the mirror while the local read is still pending was not built: a repair rewrites the range, which would add
writes to a disk that is merely overloaded.

**Cost:** None. The read still waits for one error of the disk, or for two if it spans several extents.

**Test:** `SlowErrorTest.ATenantsReadIsNotRepeated`.
