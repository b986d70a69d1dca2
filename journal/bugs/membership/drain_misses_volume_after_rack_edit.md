# The drain of a dead rack missed a volume that an edit had put there

**Status:** fixed.

**Found by:** model-run testing of the operator's tools.

**Symptom:** After `update-node --rack` had put all members of a volume into one rack, the drain of that unresponsive
rack exited 0.

**Cause:** An audit was taken as proof that every volume has records in two racks, which holds only for the racks of
that time.

**Fix:** The drain of an unresponsive node compares the scan with the name index (`check_unreported_volumes`), and the
shortcut is deleted.

**Cost:** Such a drain reads the whole name index.

**Test:** `DrainOfADeadRackFailsIfAnEditHasPutAllMembersThere` in tests/unit/orchestrator/erasure_test.cpp. The original
case now ends at the drain's exit status 1.
