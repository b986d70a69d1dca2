# A stale NBD writer overwrote a later write

**Status:** fixed.

**Found by:** model-run testing of fencing.

**Symptom:** After `release`, (1) a fenced shared writer on TCP, or (2) a holder that 64 others had followed,
reconnected and wrote. (3) A gateway applied the writes of a TCP connection whose close the network had delayed or dropped, over later
acknowledged ones, also with `--exclusive`. A partition of 0.5 s sufficed in 9 of 10 trials at 100 Mbit/s.

**Cause:** (1) A TCP peer had no identity. (2) The list of fenced holders drops its oldest entry. (3) The gateway took the absence of a
FIN for an open connection.

**Fix:** (1) A takeover fences the records of the shared writers that have not closed the disk, by address if need be,
until `attachment reset`. (2) With a full list, only `take` makes a holder. (3) A connection counts as open only once its peer has
acknowledged new bytes. [closed-connections.md](../../decisions/closed-connections.md#a-close-that-the-network-delays) has the options and their figures.

**Cost:** A fenced address excludes new clients with that address until the reset. A write that overlaps another connection's recent one
costs a round trip to its client.

**Test:** `tests/integration/test_unclosed_writers.py` and `test_delayed_close.py`. In the simulation, half of the connections lose
their close.
