# After `accept-loss`, `lseek(SEEK_END)` hangs a file that a mount has open

**Status:** open.

**Found by:** model-run testing of the FUSE mount.

**Promise:** DSK-6 and DSK-7 (I/O resumes after `accept-loss`), FIL-2. Regression since 0.3.0; the probe is from 014068c.

**Trigger:** A process keeps a file open on a root mount. Both copies lose an append to it, and the operator runs
`fhv volume accept-loss`. Any process then opens the file on that mount and calls `lseek(SEEK_END)`.

**Effect:** The call does not return (observed for 18 s), and SIGKILL does not end the caller. A later `stat` of the file hangs
too. Before the `lseek`, `read` and `stat` give the correct size.

**Cause (from the code):** The loss lowers the file's change time. `KernelSizes::File::latest_time` and `latest_size` keep the lost
state, so `has_grown_since` is true for every current reply. `answer_probe` therefore calls `invalidate_replies` for each one,
the kernel's size never falls, and `fetch_until_applied` has no retry limit. All other requests wait in `wait_for_refresh`, which
ignores interrupts. A restore avoids this by giving files a new change time; an accepted loss does not.

**Frequency:** 3 of 3 runs at f4d5996.

**Controls:** `--control` (the loss omits that append) passes 2 of 2. Closing the file before the loss passes 1 of 1.
Release 0.3.0 passes with the trigger, 1 of 1.

**Test:** tests/known_bugs/scripts/accepted_loss_hangs_open_file.py, an expected failure.
