# A process that had used a deleted disk got EIO from the next disk of that name

**Status:** fixed.

**Found by:** model-run testing of disks, and a test on a loaded machine.

**Symptom:** A process on a Unix socket closed a deleted disk and opened the name again at once. Every request got `EIO`.

**Cause:** Another thread of the gateway completed the handshake before the close was handled, so it counted as a reconnection to the
deleted disk.

**Fix:** The handshake first waits for the process's connections to that disk whose sockets have ended. A process that has not closed
the deleted disk still gets `EIO` from the plain name, and opens the next disk [by its id](../../decisions/export-ids.md).

**Cost:** None.

**Test:** `test_handshake_waits_for_a_close_that_its_process_has_already_sent` in `tests/integration/test_export_ids.py`.
