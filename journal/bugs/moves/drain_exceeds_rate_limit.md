# A drain of many small volumes exceeded its rate limit

**Status:** fixed.

**Found by:** model-run testing of the operator's tools.

**Symptom:** 30 volumes of 8 MiB moved at up to 12.8 MiB/s under a limit of 4 MiB/s.

**Cause:** The source divides its limit among the moves that have claimed a share. A move claimed one only with its
first update, after up to 2 s, so the moves that started together each had the whole limit until then.

**Fix:** A move claims its share when it starts. Under a limit it updates that after 50 ms, and then at doubling
intervals, also after it leaves the destination's queue. The same case runs at 4.0 MiB/s.

**Cost:** About five more probes for each limited move. A share outlasts its move by 4 s, so a drain of very small
volumes stays below its limit: by a quarter with 256 KiB each, in the simulator.

**Test:** `DrainOfManySmallVolumesKeepsItsRateLimit` in tests/unit/orchestrator/drain_timing_test.cpp.
