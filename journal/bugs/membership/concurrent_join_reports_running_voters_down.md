# Concurrent joins report running voters as stopped

**Found by:** a model-run test of the installation runbook.

**Symptom:** Up to 9 of 21 parallel joins failed for lack of a quorum, and advised `publish --force`.

**Cause:** An editor kept a node's failure for the whole command, although the node had since started and another join had made it a voter.

**Fix:** When it learns of a later version whose quorum has not answered, it asks the missing voters again. Asking on every attempt would add a frozen
node's timeout to each ballot.

**Cost:** An edit that does lack a quorum can wait for one more timeout of 2.5 s.

**Test:** `EditorAsksNewVotersAgain` in `tests/unit/fleet/inventory_editor_test.cpp`.
