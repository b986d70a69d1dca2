# An eviction during a shrink deadlocked the file

**Status:** fixed.

**Found by:** the randomized test of concurrent calls on mounts.

**Symptom:** After a mount's pause of 8 s, its probe waited for a page, and all changes of the file hung.

**Cause:** By reading: the probe that lowers the size relies on a grant, so that the read of that page can be answered. After the eviction, the read waited for another mount's change, and that
change for an acknowledgement behind the probe.

**Fix:** Acknowledgements skip a probe that has lost its grant. Its pages are supplied at its size, and dropped again before the size changes.

**Cost:** The evicted mount shows its old size until then.

**Test:** `tests/integration/test_file_random_concurrency.py`: `test_many_random_calls_return[all]`. No test forces this race.
