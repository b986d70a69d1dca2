# Writes hung if only the path from a gateway to the owner dropped large packets

**Status:** fixed.

**Found by:** model-run testing of network faults.

**Symptom:** Packets above 1,500 bytes from one NBD gateway to the owner were dropped. With `--retry-timeout 60s`, a write of 64 KiB
hung for about 100 s, and the gateway then closed the connection. `fhv status` showed no risk. No data was lost.

**Cause:** A client's polls are small. Their answers showed the direct path as working, so no relay was chosen.

**Fix:** Once requests have been late for 3 s while polls are answered promptly, `PathProber` sends 9 KiB to the owner and back, on
a connection of its own. If that takes over 10 s, a member whose path passes the same probe relays, until the owner's path passes too.

**Failed attempts:** The first probe was a single request. It passed in the simulator and failed on sockets: the authentication
shared the dropped packet, so the node closed the connection after 5 s, and the call did not time out. A small request now precedes it.

**Cost:** The write waits about 14 s. A rate-limited volume causes one probe per gateway thread and node every 15 to 30 s.

**Not covered:** In one related run, only the connections that the owner opened to its mirror and witness dropped large packets. I/O
stayed stopped for all of 170 s, since the mirror's [padded probe](dropped_large_packets_stop_io.md) uses a connection that the mirror opens.

**Test:** `DroppedLargePacketTest` in `client_test`, and `test_write_is_relayed_if_the_path_to_the_owner_drops_large_packets`.
