# Growing a mapped file zeroed another mount's append

**Status:** fixed.

**Found by:** model-run testing of the FUSE mount.

**Symptom:** After `fallocate` or `ftruncate` and `msync`, appended bytes read as zeros. Truncated bytes could also return.

**Cause:** A page read returned bytes beyond the kernel's size. The kernel zeroes those, and the writeback took the zeros for
stores.

**Fix:** Before it serves such a page, the mount raises the kernel's size with `raise_kernel_size`
(`src/gateway/fuse/size_refresh.cpp`). In a conflict, a zero never replaces a byte that another client has changed.

**Cost:** See [bug-seek_end_returns_stale_size.md](bug-seek_end_returns_stale_size.md).

**Test:** `tests/integration/test_file_mappings.py`: `test_growing_a_mapped_file_keeps_another_mounts_append` and
`test_truncated_bytes_of_a_mapped_page_do_not_return`.
