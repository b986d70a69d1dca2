# A listing never ended if its reader created files

**Status:** fixed in 0.5.0.

**Symptom:** A loop on a mount that removed and created each listed file of a large directory never ended.

**Cause:** A listing is in creation order, so each new file was appended to the entries that were left.

**Fix:** Each page carries the directory's next cookie, and the mount ends a listing at the value from its first page.
NFSv3 keeps no state for a listing, so an NFS client still sees the new entries.

**Test:** `test_listing_ends_although_its_reader_recreates_each_file` in `tests/integration/test_file_mount.py`.
