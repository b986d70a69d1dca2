# A guest gets EIO from a new disk with the name of one that it lost while disconnected

**Status:** fixed for [export names with an id](../../decisions/export-ids.md). With a plain name, unplugging the new disk once ends the error.

**Found by:** a model-run review of the fixes in 0.4.0.

**Symptom:** The gateway restarts, and a read-only disk is unplugged from a running QEMU before its next request. The
disk is deleted. A new disk of that name is plugged into the same QEMU, and each request gets `EIO`.

**Cause:** QEMU reconnects in order to close only a writable disk, which it flushes. Otherwise the gateway receives
nothing, and the link in `SOCKET.clients` stays.

**Fix:** The new disk's name with an id has no link yet. For a plain name, none is possible without client_of_deleted_disk_writes_next_one.md: the same process sends the same
handshake as for a reconnection of the old disk, which must fail. In both cases it has closed the old socket before.

**Failed attempts:** A handshake replaced a link that named another disk. The new disk was then readable, but a process that had not
closed the deleted disk wrote to the new one (`test_process_of_a_deleted_disk_cannot_use_the_next_one_until_it_closes`). Permitting only
reads would return the other disk's data.

**Cost:** None.

**Test:** `test_process_that_has_not_closed_a_deleted_disk_opens_the_next_one_by_its_id` in `tests/integration/test_export_ids.py`.
