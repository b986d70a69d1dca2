# A new private mapping missed an earlier append

**Status:** fixed.

**Found by:** model-run testing of the FUSE mount.

**Symptom:** Beside overwrites on the same mount, reading the appended page gave SIGBUS.

**Cause:** The kernel ignores attributes during whose request a write completed, so its size stayed old.

**Fix:** Opens, stats and writes raise the kernel's size with `raise_kernel_size` (`src/gateway/fuse/size_refresh.cpp`).

**Cost:** See [seek_end_returns_stale_size.md](seek_end_returns_stale_size.md).

**Test:** `tests/integration/test_file_mappings.py`: `test_new_private_mapping_shows_an_append_beside_overwrites`.
