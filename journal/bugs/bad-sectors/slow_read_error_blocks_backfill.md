# One sector that failed slowly kept a backfill from finishing

**Status:** fixed.

**Found by:** model-run fault testing of the core, on a disk that reports `EIO` after 2 s.

**Symptom:** After 150 s a volume of 32 MiB still had one copy, and no damage was reported.

**Cause:** The bisection read the bad block four times at each of about 12 levels. That exceeded the pull's 30 s, and the next pull started from the whole chunk again.

**Fix:** After a slow error, a background read goes through its range one frame at a time, so that only the bad frames are slow. The store remembers those, and fails their reads without an attempt for 30 times the
error's duration. The bisection then costs no disk time, and a pull that timed out has still made progress. The backfill took 15 s on a loaded machine. Errors below 50 ms are handled as before.

**Also tried:** A search by sectors in the transfer's source, without that memory. It needed a pull per sector, and 111 s.

**Cost:** A frame that has failed slowly at least three times, and then becomes readable, fails until that pause ends.

**Test:** `SlowErrorTest.TheSearchForLostSectorsReadsEachOfThemOnce`.
