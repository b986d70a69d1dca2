# A read after a revert made the members erase the current disk

**Status:** fixed.

**Found by:** a model-run test of R46 on real processes.

**Symptom:** All machines were reverted. A client read the volume and saw old data, and the operator returned the current disk. The members overtook and rebuilt it, which destroyed
the only copy of the later writes. Without the read, the writes came back.

**Cause:** R46 took every mutation for a write. An NBD connection stores a writer's record, and a mount stores a session.

**Fix:** Before a copy overtakes, it lists its changes since the fork. It follows if all are records of writers, sessions, requests, clocks or former copies, and a complete copy of the other branch answers.
Following discards the whole copy, so a returning witness is not enough. The decision holds only while the copy logs nothing further. Any other key counts as a write.

Recording the last write's sequence instead would need a stored field that every command keeps correct, and that a copy from 0.5 lacks.

**Cost:** One pass over the copy's index when a fork is found, which ends at the first write. Meanwhile the returning node, as a keeper, can show the other copy that it was reverted.
The volume then stops with the returned data (R28), and `accept-loss` resumes it.

**Test:** `test_current_disk_returns_its_writes_unless_a_client_has_written_since`, and the three cases of `ForgottenBranch` that call `record_writer`.
