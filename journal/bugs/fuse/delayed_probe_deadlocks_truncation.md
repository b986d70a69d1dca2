# A delayed probe deadlocked with a truncation

**Status:** fixed.

**Found by:** the randomized test of concurrent calls on mounts, once in about 3 million calls.

**Symptom:** A truncation, a store to the last page and then all changes of the file hung.

**Cause:** A probe had lowered the size, and had yet to lock the last page. The mount supplied that page, and a store locked it for a writeback. A truncation held that back, and
waited for the probe. The check for this cycle required a size that was still too large. The hung run did not show the mount's threads, so this cause is from reading, and from
a reproduction with the same callers' stacks, which hung in 4 of 4 runs.

**Fix:** A resize gives up after waiting 2 s for any answered probe while the file can have dirty pages.

**Cost:** That call fails with `EINTR`.

**Test:** `tests/integration/test_file_deadlocks.py`: `test_truncation_ends_beside_a_delayed_probe_and_stores_to_its_last_page`.
