# A killed reader stalled an NFS gateway's other trees

**Status:** fixed.

**Found by:** model-run testing of file trees.

**Symptom:** NFS clients extended a file by 160 MiB that a killed mount had open. A GETATTR of another tree waited 24 s.

**Cause:** Writes that awaited an update kept their payload uncounted, until the owner stopped reading the connection. Those that awaited a recall shared one limit, which one tree could use up.

**Fix:** Both count. Beyond 16 MiB, the owner answers with the pending updates, which the client awaits as after a handoff. Each tree may take half of what the others leave of 112 MiB.

**Cost:** One more round trip for such a write. One tree's waiting writes get 56 MiB instead of 64.

**Test:** `test_writes_that_await_a_frozen_reader_delay_no_other_tree` and `MountRequestTest.WritesThatAwaitOneTreesMountLeaveRoomForTheRecallsOfAnother`.
