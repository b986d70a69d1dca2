# A host that is slow only under load lost its mark

**Status:** fixed.

**Found by:** model-run testing of the fleet at its limits.

**Symptom:** Under a constant CPU quota, a host was marked three times in 150 s. Each time its volumes had one complete copy.

**Cause:** The detector judged the host after the mark had removed its load.

**Fix:** A marked node's samples reproduce what its last sample before the mark showed: the CPU time that it would have used, up to twice what it got and half a CPU, and its rate of requests as
durable writes, up to 1,000 a second. A fixed load was rejected: six nodes on two healthy CPUs would starve each other, and never lose their marks.

The first version compared the loaded host with idle peers. With equal CPU quotas on all hosts, one burst of writes then gave a mark that never ended, and which occupied a small fleet's only
mark (`healthy_host_keeps_slow_mark`). Now three peers get the same load before the finding counts. Letting the load decay was rejected, since the flapping would return.

**Cost:** A marked node has that load for about a quarter of the time, and three random peers for one second in about twelve. Peers of 0.5 ignore the load. The figures are in memory, so a node that restarts while it is marked is judged without a load. A disk that is slow only for
large transfers is not tested with them.

**Test:** `SlowHostWithClocks.HostThatIsSlowOnlyUnderLoadKeepsItsMark` and `.MarkEndsIfPeersAreAsSlowUnderTheSameLoad`.
