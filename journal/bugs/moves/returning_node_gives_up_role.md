# A node that restarted during a user's move never regained its role

**Status:** fixed.

**Found by:** model-run testing of moves and failovers.

**Symptom:** It stayed the witness after the abort of that move, and the whole volume was copied.

**Cause:** It tried to return once per generation, and the owner answered `busy`.

**Fix:** It repeats the attempt, at least every 2 s.

**Cost:** None.

**Test:** `DisplacedNode.RegainsItsRoleAfterAnotherMoveIsAborted`.
