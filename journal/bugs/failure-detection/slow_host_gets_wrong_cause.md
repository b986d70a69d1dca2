# A slow host was named with the wrong cause

**Status:** fixed.

**Found by:** `test_slow_host_is_named_and_loses_its_copies`, which failed now and then on a busy machine: a disk of 400 ms was named `cpu`, and once a slow link was named `disk`.

**Symptom:** The mark had a cause that was present but minor, and kept it. The cause decides whether idle volumes leave at once, and what the operator replaces.

**Cause:** Six faults, of which the logs do not show which occurred:

1. A node that waited for a CPU a quarter of the time was never judged by its disk.
2. The first finding hid the others. A disk of 4 ms hid a link at a 25th of its rate.
3. Rounds were counted per node, and the last one named the cause. A marked node was never judged again.
4. Any finding counted as harmful, and skipped its minute, if the host's requests were slow for any reason, even for a slow partner.
5. The time in which the event loop waited for an index read counted as a wait for a CPU.
6. The benchmark's injector also delayed `RWF_NOWAIT` reads, which no disk does, and so stopped the loop for 400 ms.

**Fix:** Each round judges every cause, and keeps the one with the longest measured delay. On a starved node, only the part of a sync in which it had a CPU counts, and only if that
exceeds its longest wait. Rounds are counted per cause, and a mark follows a new one. A finding is harmful only if it explains a tenth of the requests' latency. The store times its
blocking reads, and the sample subtracts them. The injector leaves `RWF_NOWAIT` alone. The test's assertions are unchanged.

The run queue's time was not used for the fifth, since it omits a hypervisor's steal time and a stopped process.

**Cost:** Two clock reads per blocking index read.

**Test:** `HostSample.SeparatesSlowHostsFromBusyOnes`, `SlowHost.*DoesNotRename*`, `SlowHost.*DoesNotHasten*`, `SlowHost.MarkFollowsAChangeOfItsCause` and `SlowHostWithClocks.LoopThatWaitsForIndexReadsHasASlowDisk`.

The case `starved` of `HostSample.SeparatesSlowHostsFromBusyOnes` got a longest loop delay of 20 ms instead of 1 ms. Its old input cannot be measured: at most 100 timers that are each 1 ms late
do not add up to 600 ms. That input now gives `disk`.
