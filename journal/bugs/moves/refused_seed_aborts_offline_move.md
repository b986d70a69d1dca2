# A refused `seed` rolled back another offline move

**Status:** fixed.

**Found by:** model-run testing of the operator's commands.

**Symptom:** The seed exited 3, but had ended the offline move and attached the volume.

**Cause:** The owner rolled the other move back and answered `wrong_state`, expecting a second subscription. That hit an
abandoned move, and also one whose destination had not yet subscribed to a new owner.

**Fix:** A seed that replaces an abandoned move is accepted. Any other is refused without an effect.

**Cost:** A new owner accepts no other move for the 20 s that it waits for the destination, unless the offline move is
aborted.

**Test:** `ConflictingVerbs.OnlyAnAbortEndsAnOfflineMoveThatARestartedOwnerAwaits` and
`SeedThatReplacesAnAbandonedOfflineMoveSucceeds`.
