# A failover made a drain resend most of a volume

**Status:** fixed.

**Found by:** the simulated test `DrainOutages/1`, after a new message field changed its schedule.

**Symptom:** A drain with four outages sent 1.112 bytes per byte, above the limit of 1.1.

**Cause:** A slow source held the chunk at the cursor for up to 34 s while the other one sent the later chunks, since a
takeover began only at the end of the gap. A generation change resumes at the cursor. That was 7.1 of the 10 MiB sent twice.

**Fix:** Once three later chunks have been received, the chunk at the cursor is taken over before a new one starts. The test sends 1.061.

**Failed attempts:** Reusing `VerbRequest::node_name` for the new value kept the old schedule, which only hid the bug.

**Cost:** A takeover discards part of a chunk. The variant without failovers sends 1.027 instead of 1.021. The two variants
take 57 and 65 s instead of 55 and 62 s, and an undisturbed drain 0.4% longer (one seed).

**Test:** `DrainOutages/1` in `tests/unit/orchestrator/drain_timing_test.cpp`.
