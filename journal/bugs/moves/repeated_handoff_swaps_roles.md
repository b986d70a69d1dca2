# A repeated `handoff` swapped the roles

**Status:** fixed.

**Found by:** model-run testing of moves and failovers.

**Symptom:** Repeating the handoff of a completed move of the mirror made that mirror the owner.

**Cause:** A handoff to the mirror was a swap, whatever move it named.

**Fix:** A handoff that names a move is never a swap.

**Cost:** A swap with a `move_id` is refused.

**Test:** `ConflictingVerbs.RepeatedHandoffDoesNotSwapTheRoles`.
