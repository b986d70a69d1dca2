# Growing a mapped file zeroed another mount's append

**Status:** fixed in 0.5.0.

**Found by:** model-run testing of the FUSE mount, and again by a test run at a load average of 130.

**Symptom:** After `msync` beside `fallocate`, `ftruncate` or `stat`, appended bytes read as zeros. Truncated bytes could
also return.

**Cause:** The writeback took the kernel's zeros for stores. The kernel zeroes the bytes of a page beyond its size. And a
thread whose reply changes that size calls `truncate_pagecache` afterwards, without a lock, so also on a page that has been
read at a larger size meanwhile.

**Fix:** With [capabilities](../../decisions/file-capabilities.md), no caller's reply applies another client's size, and the file cannot grow
until the thread that has lowered the size has ended. Release 0.4 instead watched the callers' threads in `/proc`, and
compared each writeback with a copy of its page.

**Attempts for 0.4:** The raise before page reads alone still zeroed records. So did a list of the last second's replies: it
omitted a reply with the size after the mount's own append, which does change the kernel's size until the appender runs
again. With a low-priority appender, that zeroed 43 ranges in 190 files, and the fix none.
Failing every writeback beyond a
`PendingZeroing` was rejected, since that of an unidentified thread lasts as long as the inode. A page read that waited for the inode's lock even while that was
blocked stalled other calls for 6 s: a truncation holds the lock while it waits for the page. `FUSE_NOTIFY_RETRIEVE` was not built: by the
kernel's source it reports only whether a page is cached, and a clean page leaves the cache as a dropped dirty one does.
An error for every descriptor of a locked file failed SQLite's commits. Neither `mmap` nor a store sends a request, and `msync` sends that of
`fdatasync`. So a program that calls `pwrite` and loses a store differs only in its lock ranges from SQLite, whose mapping is read-only.
A probe without the capability prevented the loss, but [deadlocked](stale_attributes_without_probe.md).

**Test:** `tests/integration/test_file_attribute_refresh.py`:
`test_store_survives_a_slow_stat_that_precedes_the_writable_mapping` and the other `test_store_` tests.
