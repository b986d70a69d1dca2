# `maintenance --end` never returned for a full node

**Status:** fixed.

**Found by:** model-run testing of the operator's commands.

**Symptom:** The command waited indefinitely, even after the backfill.

**Cause:** The node did not return, and nothing ended its displacement.

**Fix:** That of [full_node_never_regains_role](full_node_never_regains_role.md).

**Cost:** None besides that one.

**Test:** `DisplacedNode.RegainsItsRoleWithoutFreeSpace` and `IsReplacedIfTheChangesDoNotFit`.
