# A drain missed a volume whose dead witness is not in the local inventory

**Status:** fixed.

**Found by:** model-run testing of the operator's tools.

**Symptom:** The drain of both frozen copies exited 0.

**Cause:** The scan dropped a node that only other inventories list if it did not answer, and so counted two
unresponsive hosts.

**Fix:** Scans keep such nodes, and the drain compares the scan with the name index (`check_unreported_volumes`).

**Cost:** Such a drain reads the whole name index.

**Test:** `DrainOfBothDeadCopiesFailsIfTheDeadWitnessIsUnlisted` in tests/unit/orchestrator/erasure_test.cpp. The
original case now ends at the drain's exit status 1.
