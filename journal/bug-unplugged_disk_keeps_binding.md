# A guest gets EIO from a new disk with the name of one that it lost while disconnected

**Status:** open. The error is visible, and unplugging the new disk once ends it.

**Found by:** a model-run review of the fixes in 0.4.0.

**Symptom:** The gateway restarts, and a read-only disk is unplugged from a running QEMU before its next request. The
disk is deleted. A new disk of that name is plugged into the same QEMU, and each request gets `EIO`.

**Cause:** QEMU reconnects in order to close only a writable disk, which it flushes. Otherwise the gateway receives
nothing, and the link in `SOCKET.clients` stays.

**Fix:** None is possible without bug-client_of_deleted_disk_writes_next_one.md: the same process sends the same
handshake as for a reconnection of the old disk, which must fail. In both cases it has closed the old socket before.

**Cost:** None.

**Test:** tests/known_bugs/scripts/unplugged_disk_keeps_binding.py, an expected failure.
