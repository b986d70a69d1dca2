# `cluster remove-node` refused retired nodes

**Status:** fixed.

**Found by:** model-run testing of the operator's tools.

**Symptom:** It refused a node that was retired while another was down, and any node while three retired ones were listed.

**Cause:** It ignored partial retirements, and assumed that three unreachable hosts hide a volume.

**Fix:** A vacant name counts as erased (src/fleet/erasure.cpp), and the name index shows whether a volume is hidden.

**Cost:** A lost volume that no node reports must be deleted first.

**Test:** `DeadHost.RetiredNodesCanBeRemoved`.
