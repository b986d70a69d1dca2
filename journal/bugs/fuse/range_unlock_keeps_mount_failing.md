# A lost byte-range lock could not be unlocked

**Status:** fixed.

**Found by:** model-run testing of the FUSE mount.

**Symptom:** After the session had ended, the unlock and all other I/O of the mount gave `EIO`.

**Cause:** Only an unlock of the whole file bypassed the mount's refusal of mutations.

**Fix:** `LockTable` tracks each owner's ranges, and applies the unlocks of lost ones locally.

**Cost:** None.

**Test:** `tests/integration/test_file_races.py`: `test_unlocking_each_lost_range_restores_the_mount`.
