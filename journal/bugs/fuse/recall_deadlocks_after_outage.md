# Two writers of one file deadlocked after an outage

**Status:** fixed.

**Found by:** model-run testing of file trees.

**Symptom:** After an outage of 11 s, both mounts' writes hung although the tree was healthy.

**Cause:** After an unknown outcome, a mount requested the capability that it held, to learn the attributes. The owner queued that behind the other mount's call, whose recall awaited the requesting write.

**Fix:** Such a request asks only for attributes, and is not queued. A recall also no longer waits for an inode's lock without a limit.

**Cost:** None.

**Test:** `tests/integration/test_file_deadlocks.py`: `test_two_writers_continue_after_an_outage_with_an_unknown_outcome`.
