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

**Cost:** Mounts that store to different bytes of one page get `EIO` too, although all bytes are kept, unless they lock the
file ([shared_page_fails_writeback.md](shared_page_fails_writeback.md)).
No writeback can avoid that. Let a page show `ab` while another client writes `X` over `a`. One program stores `Y` over
`b`; another stores `aY`. Both cause the same requests, but the file must become `XY` for the first and `aY` for the second,
so success is wrong for one of them. Only dropping the page before the other write is acknowledged would separate them, and
the owner cannot call mounts ([k8.md](k8.md)). A regular file's record grows by about 12 bytes.

**Test:** `tests/integration/test_file_mappings.py`:
`test_store_of_a_stale_pages_own_value_fails_until_fstat_refreshes_the_page`.
