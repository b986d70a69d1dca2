# A clone of a tree with an accepted loss issued lower sequences than its source

**Status:** fixed.

**Found by:** model-run testing of clients after accepted losses.

**Symptom:** The source had been restored after an accepted loss. In its clone, each session timeout gave `ESTALE` for all open
files. After 2^32 or more mutations, the clone could also have reissued the inode number of an inherited file.

**Cause:** The [fix of reissued file handles](accepted_loss_reuses_file_handles.md) takes an offset for sequences from the
configuration. A clone inherits the records that contain such sequences, but not the configuration.

**Fix:** A tree stores the offset in a record when it first uses it, with its volume's id. A clone adds the inherited offset to its own.

**Failed attempts:** A field in the clone's properties was rejected unbuilt, since a program of 0.3.0 cannot decode those then.

**Cost:** One more index lookup for each created file and session renewal, not measured. One new record.

**Test:** `test_clones_issue_inode_numbers_above_those_of_a_source_with_accepted_losses` in `tests/integration/test_clones.py`.
