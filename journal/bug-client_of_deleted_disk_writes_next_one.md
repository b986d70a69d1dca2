# The client of a deleted disk wrote to the next volume of that name

**Status:** open. It is fixed for Unix sockets, and remains for TCP clients, and for processes outside the gateway's PID namespace.

**Found by:** model-run testing of the gateways.

**Symptom:** After a gateway restart, `volume delete --force` and a creation, QEMU reconnected and overwrote another
tenant's data.

**Cause:** A reconnection states only the name, and the writer's record was deleted with the volume.

**Fix:** Beside its Unix socket, the gateway keeps a symbolic link from each process and export name to the volume's id,
until the close. With another id, every request gets `EIO`. A process's age is no substitute, since a new disk can be
added to a running guest.

**Cost:** The directory `SOCKET.clients`, which the systemd unit preserves. A guest has no link until it has connected
to a gateway of 0.4. Over TCP, the stale client's handshake equals that of the new volume's client on the same host.

**Test:** `test_process_of_a_deleted_disk_cannot_use_the_next_one_until_it_closes` in
`tests/integration/test_unclosed_writers.py`.
