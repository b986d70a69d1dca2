# An abandoned RENAME or REMOVE destroyed a later write

**Status:** fixed.

**Found by:** model-run testing of NFS.

**Symptom:** A call from a closed connection removed a file that another client had written after the close.

**Cause:** The footprint showed a removed file only through the operations that free its data. A file that a mount's
session or another link retains has none.

**Fix:** The footprint of `Remove` and `Rename` covers the whole of every inode that they change, except the parent
directories.

**Cost:** Such a call takes another round trip if another connection has just written to the file.

**Test:** `test_abandoned_unlink_of_a_retained_file_keeps_a_later_write` in `tests/integration/test_nfs_resends.py`.
