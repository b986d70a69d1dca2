# The client of a deleted disk wrote to the next volume of that name

**Status:** fixed.

**Found by:** model-run testing of the gateways.

**Symptom:** After a gateway restart, `volume delete --force` and a creation, QEMU reconnected and overwrote another
tenant's data. So did the client of a fenced holder, without `--force`.

**Cause:** A reconnection states only the name, and the writer's record was deleted with the volume.

**Fix:** Beside its Unix socket, the gateway keeps a symbolic link from each process and export name to the volume's id,
until the close. With another id, every request gets `EIO`. Any other client's handshake equals that of a new one with
its address. So the owner deletes a disk that may have such a client, fenced or not, only after the caller has reserved
the name in the name index. A lost disk's name is reserved too. No disk gets that name until `attachment reset` declares
that the clients have stopped.

**Failed attempts:** A process's age is no substitute for the link, since a new disk can be added to a running guest. A new field
in `VerbRequest` lengthened every verb by one byte. In the schedule that resulted, `DrainOutages` with failovers sent
1.112 bytes per byte instead of 1.062, above its limit of 1.1. That was slow_chunk_holds_cursor.md.

**Cost:** The directory `SOCKET.clients`, which the systemd unit preserves. One `attachment reset` before such a name is
reused. Such a deletion needs a majority of the registrars, and a program of 0.4. A reservation is lost with a majority
of the registrars' disks, since a scan cannot rebuild it.

**Test:** `test_process_of_a_deleted_disk_cannot_use_the_next_one_until_it_closes` and
`test_name_of_a_disk_with_an_unclosed_tcp_client_is_reserved_until_a_reset` in
`tests/integration/test_unclosed_writers.py`.
