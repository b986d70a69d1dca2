# `fstat` and `truncate` of a mapped file stall for 20 s while another mount changes it

**Status:** open.

**Found by:** model-run testing of the FUSE mount.

**Promise:** Liveness only (FIL-2, FIL-8); no promise states a latency, and the script checks no data. Regression since 0.3.0.

**Trigger:** No fault. On one root mount, three processes loop over stores to a shared mapping, `fstat` and `truncate` of one file.
A second mount loops over appends and `fchmod`.

**Effect:** Single `fstat` and `truncate` calls take 20 to 25 s of a 30 s run, which has 28 to 40 `fstat` calls in total.
Release 0.3.0 makes 18,989 with a maximum of 0.17 s. Without the `fchmod`, 15 s have 69 `fstat` calls with a maximum of 1.6 s;
0.3.0 has 12,448 and 0.10 s. Without the stores, the maximum is 0.05 s.

**Probable cause (from the code, not traced):** Page reads do not wait for a refresh. While the file grows, their
`raise_kernel_size` and `suppress_outdated_size`, and the `has_grown_since` branch of `answer_probe`, cancel the probe's replies.
`fetch_until_applied` backs off to 20 ms and has no retry limit, and the other requests for the inode wait for it.
1ee8caa removed only the starvation by `fallocate`.

**Frequency:** 4 of 4 runs at f4d5996 (10 s in a 15 s run).

**Controls:** `--control` (the second mount is idle) passes with a maximum of 0.16 s. It and 0.3.0 ran concurrently with the
failing runs, which excludes machine load.

**Test:** tests/known_bugs/scripts/probe_starves_file_calls.py, an expected failure.
