# Writes from mappings of each other's files deadlocked across two trees

**Status:** fixed.

**Found by:** model-run testing of file trees.

**Symptom:** Two hosts each wrote a file of one tree from a mapping of the other host's target. Both hung after a few writes.

**Cause:** Each recall awaited the inode's lock, whose holder awaited a page of the other tree. The recall gave up only beside a stalled read of its own mount, and then let other writes split the call.

**Fix:** The recall releases the pages and keeps a [change lock](../../decisions/mount-wait-order.md#a-write-that-waits-for-its-buffer). No other write comes between the parts of a call, on one tree either.

**Cost:** New fields in grants, releases and the `k` records. Under an owner of 0.5 the old behaviour remains.

**Test:** `tests/integration/test_file_deadlocks.py`: `test_split_appends_from_mappings_of_each_others_targets_are_not_interleaved` and
`test_write_that_waits_for_its_buffer_admits_page_reads_but_no_other_change`.
