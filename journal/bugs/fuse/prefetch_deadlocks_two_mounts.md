# Two mounts that prefetched each other's files deadlocked

**Status:** fixed.

**Found by:** model-run testing of file trees.

**Symptom:** Each mount prefetched 4,500 files that the other had open for writing. Both hung for 30 s, and lost their sessions.

**Cause:** Acquisitions keep their slots during a recall, and took all of them. Neither mount could release, renew or write back.

**Fix:** Releases and renewals have their own slots, and acquisitions leave 512 of the data slots for the writebacks that a recall needs.

**Cost:** A mount awaits at most 3,072 acquisitions at a time.

**Test:** `MountRequestTest.WaitingAcquisitionsLeaveSlotsForWritebacks`.
