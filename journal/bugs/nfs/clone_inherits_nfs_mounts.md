# A clone inherited the NFS mount counts of its source

**Status:** fixed.

**Found by:** model-run testing of NFS.

**Symptom:** `fhv volume delete` refused a clone that was never mounted, because its source had been mounted at the snapshot.

**Cause:** The counts, which are new in 0.4.0, had key types that restores skipped and clones did not.

**Fix:** They are stored beside the export rules, whose range of keys no release restores or clones.

**Failed attempts:** Adding the types to the ranges that a clone removes was rejected unbuilt. Each copy removes those by itself, so a
copy on a node of 0.3.0 would have differed from the other.

**Cost:** None.

**Test:** `test_clone_of_a_mounted_tree_counts_no_nfs_mount` in `tests/integration/test_volume_deletion.py`.
