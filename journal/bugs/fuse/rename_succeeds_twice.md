# Two renames of one file succeeded on one mount

**Status:** fixed.

**Found by:** model-run testing of the FUSE mount.

**Symptom:** Two concurrent `rename("job", "claimed")` calls both returned 0.

**Cause:** Lookups were answered from a cache at the tree version of the preceding getattr, which the kernel sends before it
takes the directory's lock. Source and target then had one inode, for which `vfs_rename` returns 0.

**Fix:** `EntryCache`, `NameFilter`, `LookupPredictor` and `DirectoryPrefetcher` are deleted. The owner reports no tree
version, which also disables them in mounts of version 0.3.

**Cost:** Each name in a path costs one more round trip unless `--cache-timeout` is set, so a `stat` can take twice as long.
Not measured. `fhv_mount_cached_lookups_total` is gone.

**Test:** `tests/integration/test_file_races.py`: `test_only_one_of_two_renames_of_a_file_succeeds[0]`.
