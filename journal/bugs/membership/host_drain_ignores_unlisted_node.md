# The drain of a host overlooked a node that the local inventory lacks

**Status:** fixed.

**Found by:** model-run testing of the operator's tools.

**Symptom:** `drain --host` exited 0 while a newer node of that host held copies.

**Cause:** The nodes were selected from the local file, and the check for unlisted nodes compared only racks, at the
drain's end.

**Fix:** `check_selection` compares the selected racks and hosts with the inventory of every node that answers, before
the first move and at the end. It also covers a listed node that another file assigns to them. Differences elsewhere in
the files stop no drain.
`node cordon --rack`, `cordon --host` and `maintenance --host` make the same check.

**Cost:** One outdated file that lists a further node in the rack or on the host refuses its drain, until the file is
replaced.

**Test:** `DrainOfAHostIsRefusedIfAnotherInventoryHasAFurtherNodeThere` in tests/unit/orchestrator/erasure_test.cpp. The
original case now ends at that refusal.
