# One node with a retired credential failed I/O with EPERM

**Status:** fixed.

**Found by:** model-run testing of ownership.

**Symptom:** After a node restarted with its credential from before a rotation, its volumes gave `EPERM`, and handshakes
for unrelated volumes failed.

**Cause:** The client took one node's refused handshake for a verdict on its own credential.

**Fix:** A search counts such a node as unresponsive, and reports the refusal only if more nodes refuse than answer. An
owner that refuses counts as unreachable if its mirror or witness accepts the credential, so the volume fails over.

**Cost:** A client whose own credential is invalid learns that after a whole search, or after two more requests.

**Test:** `tests/integration/test_outdated_node_credential.py`.
