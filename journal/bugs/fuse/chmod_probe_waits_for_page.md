# Another mount's chmod deadlocked with a page read

**Status:** fixed.

**Found by:** the randomized test of concurrent calls on mounts.

**Symptom:** The `chmod`, a page fault on the other mount and then all calls on the file hung, about once in 50,000 calls.

**Cause:** The probe that passes the mode on carried the upper bound of the kernel's size. If the kernel had a lower size, it applied that one, and waited for the last page.
Its read waited for the capability of the `chmod`, which waited for the probe.

**Fix:** Without a grant for pages, the probe is answered with the size that the kernel has after the request, so it changes no size.
The mount reads that size through the probe's descriptor in `/proc`. A second probe was tried first. Without `CAP_DAC_READ_SEARCH` its lookup made the kernel ignore
every reply to the first, and the calls of `test_calls_progress_beside_another_mounts_appends_and_chmods` hung in 2 of 8 runs of 70 s.

**Cost:** One `statx` for such a probe.

**Test:** `tests/integration/test_file_random_concurrency.py`. Its large form failed in 3 of 4 runs.
