# A stale NBD writer overwrote a later write

**Status:** open. Cases (1) and (2) are fixed; (3), the lost close, cannot be.

**Found by:** model-run testing of fencing.

**Symptom:** After `release`, (1) a fenced shared writer on TCP, or (2) a holder that 64 others had followed,
reconnected and wrote. (3) A paused gateway applied a write whose client's close had been dropped.

**Cause:** (1) A TCP peer had no identity. (2) The list of fenced holders drops its oldest entry. (3) The gateway saw an
open connection.

**Fix:** (1) A takeover fences the records of the shared writers that have not closed the disk, by address if need be,
until `attachment reset`. (2) With a full list, only `take` makes a holder. (3) has no fix: the gateway and the nodes
receive exactly the packets that they would if the client were still waiting for its reply. That write must be applied,
since a shared disk admits concurrent writers. Only an exclusive attachment orders the two.

**Cost:** A fenced address excludes new clients with that address until the reset.

**Test:** `tests/integration/test_unclosed_writers.py`.
