# Writes hang if only the path from a gateway to the owner drops large packets

**Status:** open.

**Found by:** model-run testing of network faults.

**Symptom:** Packets above 1,500 bytes from one NBD gateway to the owner are dropped. With `--retry-timeout 60s`, a write of 64 KiB
hangs for about 100 s, and the gateway then closes the connection. `fhv status` shows no risk. No data is lost.

In one related run, only the connections that the owner opened to its mirror and witness dropped large packets. I/O stayed stopped
for all of 170 s, since the mirror's [padded probe](bug-dropped_large_packets_stop_io.md) uses a connection that the mirror opens.

**Cause:** The request of `OwnerTracker::run_poll` is small. Its answer shows the direct path as working, so no relay is chosen.

**Fix:** None was tried. Both the choice of a relay and the return to the direct path would need a padded poll, on a connection of
its own and with a timeout that a congested link meets. Padding the existing poll would report healthy owners to their mirrors.

**Test:** `gateway_path_mtu_stops_io.py` in `tests/known_bugs`.
