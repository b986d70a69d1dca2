# Growing a mapped file zeroed another mount's append

**Status:** open. No appended byte is zeroed any more, but a store can still be lost: a call is delayed in the kernel before it
has applied its reply's size and dropped the pages beyond it, the file grows, and a program stores beyond the first size. The
kernel drops that dirty page without a request. That remains silent if the call outlasts [its report by 5 s](bug-later_descriptor_misses_dropped_store.md),
or if the file [is an SQLite database](bug-sqlite_commit_fails_without_probe.md). By reading, it also remains on any mount
for a getattr that is preempted just before it drops pages, if it passes a growth on, or is unidentified and finds an empty cache.

**Found by:** model-run testing of the FUSE mount, and again by a test run at a load average of 130.

**Symptom:** After `msync` beside `fallocate`, `ftruncate` or `stat`, appended bytes read as zeros. Truncated bytes could
also return.

**Cause:** The writeback took the kernel's zeros for stores. The kernel zeroes the bytes of a page beyond its size. And a
thread whose reply changes that size calls `truncate_pagecache` afterwards, without a lock, so also on a page that has been
read at a larger size meanwhile.

**Fix:**

- Other clients' growth of an open file reaches the kernel by `raise_kernel_size`, which zeroes nothing. A page read and a
  getattr wait for it. A lookup carries the kernel's own size, or is cancelled (`prepare_attribute_reply`).
- Replies still change the size after a truncation or a change of permissions, for a setattr, and for a closed file. Each is a
  `PendingZeroing` until its thread sends another request, sleeps or ends. A writeback whose tail is zeroed from such a size
  keeps the file's bytes and fails with `EIO`.
- A raise does not count while the kernel may have yet to apply an earlier setattr.
- A [probe](file-attribute-probe.md) applies another client's truncation of a mapped file, and stats and locks wait for it.
  After the mount's own truncation, a stat or a lock that finds a growth waits until the kernel applies replies again.
- After any setattr, a getattr or a lock that finds a growth waits until a probe has taken the inode's lock. A getattr that is
  no identified stat or open may belong to the holder of that lock, and so waits for at most 2 s.
- Without a probe, a stat or a lock that finds a growth waits until the identified thread that applied another client's truncation
  is seen idle. After 10 s, the next `msync` fails with `EIO`, also if that thread was only busy in user mode
  (`test_mount_that_cannot_probe_fails_msync_unless_a_truncating_call_has_ended`).
- Where such a wait is impossible or times out, the next `msync` fails with `EIO`, unless this mount made all the changes
  (`test_msync_fails_once_after_an_unobservable_truncation`, `test_unidentified_getattr_awaits_a_futimens_or_fails_the_next_msync`).
- That error skips only SQLite databases (`test_unobservable_truncation_of_a_locked_file_fails_msync`).
- A page read waits for those threads too (`prepare_page_reply`), also for a setattr that passes a growth on, since recent kernels
  drop the pages from their old size. If the thread is blocked after 100 ms, perhaps on that page, the next `msync` fails instead.
- A probe applies every truncation of cached pages, and drops them first, so that a later store needs a page read.
- A short page read does not lower the kernel's size while pages beyond it may be cached.
- In a conflict, a zero never replaces a byte that another client has changed.

**Failed attempts:** The raise before page reads alone still zeroed records. So did a list of the last second's replies: it
omitted a reply with the size after the mount's own append, which does change the kernel's size until the appender runs
again. With a low-priority appender, that zeroed 43 ranges in 190 files, and the fix none.
Failing every writeback beyond a
`PendingZeroing` was rejected, since that of an unidentified thread lasts as long as the inode. A page read that waited for the inode's lock even while that was
blocked stalled other calls for 6 s: a truncation holds the lock while it waits for the page. `FUSE_NOTIFY_RETRIEVE` was not built: by the
kernel's source it reports only whether a page is cached, and a clean page leaves the cache as a dropped dirty one does.
An error for every descriptor of a locked file failed SQLite's commits. Neither `mmap` nor a store sends a request, and `msync` sends that of
`fdatasync`. So a program that calls `pwrite` and loses a store differs only in its lock ranges from SQLite, whose mapping is read-only.
A probe without the capability prevented the loss, but [deadlocked](bug-stale_attributes_without_probe.md).

**Cost:** A short-lived thread for the first `stat` or `SEEK_END` after an extending write; see also
[bug-seek_end_returns_stale_size.md](bug-seek_end_returns_stale_size.md). Zeros that a program stores across a `PendingZeroing`
fail with `EIO`. The reply to a truncation now has the previous size for a mount too. Without a probe, the `EIO` after a setattr or truncation and
a growth also comes when no store was lost. On any mount, so does that after a `setxattr` which is the first
call to see the growth, and which takes 2 s, and that after a page read has waited for 100 ms. After another client's truncation, pages that are
read ahead beyond the end give zeros instead of `SIGBUS` until the next `stat` or lock.

**Test:** `tests/integration/test_file_mapping_delays.py`: `test_stat_that_overtakes_a_delayed_appender_zeroes_no_appended_byte`.
`KernelSizesTest.RaiseCountsOnlyIfAnEarlierSetattrHadFinishedAtItsStart`.
`tests/integration/test_file_size_replies.py`: the two `test_lookup_` tests.
`KernelSizesTest.ReplyCanZeroPagesUntilARaiseHasConfirmedTheExtensionOfAWrite`. `tests/integration/test_file_mappings.py`:
`test_growing_a_mapped_file_keeps_another_mounts_append`, `test_truncated_bytes_of_a_mapped_page_do_not_return` and
`test_stores_beside_appends_and_stats_of_two_mounts_zero_no_appended_byte`.
`tests/integration/test_file_attribute_refresh.py`: `test_store_after_a_growth_survives_a_slow_truncation_of_the_cached_pages`
and `test_store_after_a_growth_survives_a_delayed_futimens`, the two `_is_durable_or_reported` tests,
`test_store_survives_a_slow_unidentified_stat_that_precedes_the_writable_mapping` and
`test_short_page_read_keeps_the_kernels_size_while_later_pages_are_cached`.
tests/known_bugs/scripts/mapping_zeroes_appended_data.py shows the remainder, as an expected failure. It depends on timing.
