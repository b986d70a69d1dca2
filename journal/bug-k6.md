# A mapped store of a stale page's own value was dropped

**Status:** fixed.

**Found by:** model-run review of the documented limits.

**Symptom:** A page showed `a`, another mount wrote `b`, a program stored `a`, and after a successful `msync` the file held
`b`.

**Cause:** The kernel does not say which bytes were stored, and this store leaves no difference from the page's snapshot.

**Fix:** A writeback fails with `EIO` if another client has changed or extended that page since it was read. It first writes
the stores that it can identify, and keeps the other client's bytes. The inode records its last writing session, so that a
mount's own writes cause no error. A conflict beyond 256 MiB already failed visibly.

**Failed attempts:** Refusing other clients' changes to a mapped file was rejected: the mount cannot tell a writable mapping
from a read-only one of the same descriptor, so readers would block writers.

**Cost:** Mounts that store to different bytes of one page now get `EIO` too, unless they lock and call `fstat` first. A
regular file's record grows by about 12 bytes. An owner of version 0.3 reports no conflict.

**Test:** `tests/integration/test_file_mappings.py`:
`test_store_of_a_stale_pages_own_value_fails_until_fstat_refreshes_the_page`.
