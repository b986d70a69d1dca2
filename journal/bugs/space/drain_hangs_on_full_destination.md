# A drain never ended if a destination ran out of space

**Status:** fixed.

**Found by:** model-run testing of the operator's tools.

**Symptom:** The move stayed stalled although other nodes were empty.

**Cause:** Planners only reported a stalled move.

**Fix:** They abort a planned move that has failed for 10 s while its destination has no space within 90% fill. The next
pass places it elsewhere, or reports the lack of space.

**Cost:** The bytes that the move had copied.

**Test:** `DrainReplansAMoveWhoseDestinationHasFilledUp` in tests/unit/orchestrator/stalled_operation_test.cpp.
