# A node destroyed a disk that was mounted after its start

**Status:** fixed.

**Found by:** model-run testing of membership changes.

**Symptom:** A node that had started on an empty mount point overwrote the real disk's segments and index once that was
mounted. On the hosts of both copies, this lost the volume.

**Cause:** The store locked a descriptor, but opened, renamed and removed files by absolute path, and so did RocksDB.

**Fix:** After the lock, the store's path is `/proc/self/fd/N`, which covers RocksDB without an `openat` in each of its
file operations. Messages resolve that prefix.

**Cost:** A node needs `/proc`.

**Test:** tests/unit/store/replaced_directory_test.cpp.
