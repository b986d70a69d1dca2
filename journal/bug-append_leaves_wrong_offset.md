# The file offset after an append ignores other mounts' appends

**Status:** open.

**Found by:** model-run testing of the FUSE mount.

**Symptom:** The data is at the file's end, but `lseek(SEEK_CUR)` returns the mount's stale size plus the count.

**Cause:** `fuse_direct_write_iter` takes the position from the kernel's size in `generic_write_checks`, before any request.
`fuse_direct_io` adds the reply's count, and `fuse_send_write` turns a count above the request's into `EIO`. `SEEK_CUR` sends
no request. So no reply can correct the offset.

**Fix:** None. Each append now raises the kernel's size, so the error no longer accumulates. A lock and `lseek(SEEK_END)`
give the right offset.

**Failed attempts:** Refusing an append at a stale size, as in [bug-k1.md](bug-k1.md), was built and removed. With `EINTR`, two
shells that appended to one log through two mounts kept 1,100 of 2,000 records, since stdio does not retry. The kernel cannot repeat
the call itself: `fuse_dev_do_write` rejects a reply with `ERESTARTSYS`.

**Cost:** None.

**Test:** tests/known_bugs/scripts/append_leaves_wrong_offset.py, an expected failure.
