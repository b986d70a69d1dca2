# A failover to a node of 0.2.0 fenced the rightful holder

**Status:** fixed.

**Found by:** model-run testing of upgrades.

**Symptom:** The holder's writes got `EPERM`, although nobody had run `take`.

**Cause:** That version drops `admission_epoch` and `second_holder` from the attachment.

**Fix:** A connection adopts the epoch of its own successful attach. `attachment share` is refused while a node of 0.2.0
answers.

**Cost:** `share` asks every node, and waits 2 s for an unresponsive one.

**Test:** `test_holder_keeps_writing_under_an_owner_of_the_previous_release` in
`tests/compatibility/test_rolling_upgrade.py`.
