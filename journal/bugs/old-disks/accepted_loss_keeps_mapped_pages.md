# After `accept-loss`, a locked mapping showed discarded bytes

**Status:** fixed.

**Found by:** model-run testing of the FUSE mount.

**Symptom:** Both copies lost a write to a mapped page. After `fhv volume accept-loss`, the mount wrote to another page and locked
the file. The mapping still showed the lost write, and `pread` did not.

**Cause:** The mount detected a loss only by a lower change time, which its own write had raised again.

**Fix:** A loss is accepted in a new generation, so `drop_outdated_pages` also drops pages that may be from another generation.

**Failed attempts:** None.

**Cost:** After any new generation, such as a move's, a mapped file's pages are read once more, from its next lock or its next
`fstat` after a change.

**Test:** `test_lock_drops_the_pages_of_an_accepted_loss_after_a_later_write` in `tests/integration/test_file_mappings.py`.
