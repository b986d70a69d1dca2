# Growing a mapped file zeroed another mount's append

**Status:** open. Every reproduced case is fixed. By reading, the zeroing can still go unnoticed if a thread is preempted
for more than 1 s between the kernel's change of the size and its `truncate_pagecache`; no request reports that step's end.

**Found by:** model-run testing of the FUSE mount.

**Symptom:** After `fallocate` or `ftruncate` and `msync`, appended bytes read as zeros. Truncated bytes could also return.

**Cause:** A page read returned bytes beyond the kernel's size. The kernel zeroes those, and the writeback took the zeros for
stores.

**Fix:** Before it serves such a page, the mount raises the kernel's size with `raise_kernel_size`
(`src/gateway/fuse/size_refresh.cpp`). In a conflict, a zero never replaces a byte that another client has changed.

**Failed attempts:** The raise alone still zeroed records in a load of appends from two mounts, stats and stores. The mount had
counted its own write's extension before the kernel applied it, and a getattr's `truncate_pagecache` can follow a later page
read. Page reads now trust only raises. A snapshot also lists the sizes of the last second's replies, and a writeback whose
tail is zeroed from one of them keeps the file's bytes and fails with `EIO`.

**Cost:** See [bug-seek_end_returns_stale_size.md](bug-seek_end_returns_stale_size.md).

**Test:** `tests/integration/test_file_mappings.py`: `test_growing_a_mapped_file_keeps_another_mounts_append` and
`test_truncated_bytes_of_a_mapped_page_do_not_return`.
`test_stores_beside_appends_and_stats_of_two_mounts_zero_no_appended_byte` runs that load.
