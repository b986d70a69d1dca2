# A saturated host's silence cost it all its roles

**Status:** fixed for idle volumes. No fix is possible for a volume with a waiting request.

**Found by:** [a fill of 40 hosts](../../decisions/saturated-hosts.md#the-trace), in which one host lost 2,200 roles.

**Cause:** A verdict applied to every volume that the two nodes shared, and an orchestrator reported the others as if a client waited for them.

**Fix:** While the host's notice of saturation is valid, a silence fails over only the volumes with a waiting client. A planner marks its reports, in a field that version 0.5 ignores.

**What remains:** `SaturatedHost.FailsOverIfItStaysSilent` requires a failover after 4 s, so that a client without a retry timeout gets no error. The expected failure requires none within 5 s, of a host that has
sent exactly the same messages. No detector can pass both.

**Cost:** If a saturated host loses power, the repair of its idle volumes starts up to 17 s later. A request still fails its volume over at once.

**Test:** `SaturatedHost.KeepsItsIdleVolumesThroughASilence`.
