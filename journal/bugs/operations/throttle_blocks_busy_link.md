# `cluster throttle` blocked a busy link

**Status:** fixed.

**Found by:** `bench/outage slow-host --fault link --drain`, whose host was [never marked](../../decisions/slow-hosts.md#results) in some runs.

**Symptom:** After its rate was lowered, a node received no packet until the rate was raised again.

**Cause:** `tc qdisc replace` changed the router's tbf in place, which keeps its queue. A queued GSO packet of up to 64 KiB exceeded the new bucket, 10,000 bytes at 40 Mbit/s, so it never got enough tokens.

**Fix:** A FIFO replaces the tbf first, as it already did on the node's side. The rack uplinks of `bench/drain` (`uplinks.py`) are still changed in place.

**Cost:** A change of the rate drops the router's queued packets.

**Test:** `test_link_that_is_throttled_with_a_full_queue_still_carries_packets` in tests/integration/test_local_cluster.py.
