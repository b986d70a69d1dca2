# A stale NBD writer overwrote a later write

**Status:** open. Cases (1) and (2) are fixed; (3), the lost close, is not.

**Found by:** model-run testing of fencing.

**Symptom:** After `release`, (1) a fenced shared writer on TCP, or (2) a holder that 64 others had followed,
reconnected and wrote. (3) A paused gateway applied a write whose client's close had been dropped.

**Cause:** (1) A TCP peer had no identity. (2) The list of fenced holders drops its oldest entry. (3) The gateway saw an
open connection.

**Fix:** (1) A takeover fences the records of the shared writers that have not closed the disk, by address if need be,
until `attachment reset`. (2) With a full list, only `take` makes a holder. (3) has no fix. Only an exclusive
attachment orders the two writes.

**Failed attempts:** Three designs for (3). The first two ran as prototypes on Linux sockets, outside the gateway, with
the FIN dropped. A passive gateway receives exactly the packets of a client that still awaits its reply, so it would have
to ask. NBD has no message from the server for that.

- A TCP keepalive after each overlap: the closed socket acknowledged it, and the connection still appeared open.
- An early byte of the next reply, which a closed socket answers with a reset. This detected the case on a direct
  connection, so a fix is not impossible there. But a live client's delayed ACK took 43 to 48 ms for each probe, only the
  4 bytes of a reply's magic are known in advance, and a proxy's socket acknowledges the byte itself.
- Closing the connection after an overlap, so that only a live client resends: clients that do not reconnect would fail
  whenever two connections write one block in turn.

Raising the epoch before each write, as in bug-k34.md, does not help: the gateway resends for a connection that appears open.

**Cost:** A fenced address excludes new clients with that address until the reset.

**Test:** `tests/integration/test_unclosed_writers.py`.
