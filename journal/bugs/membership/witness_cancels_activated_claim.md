# A witness cancelled the claim of a live volume

**Status:** fixed.

**Found by:** a model-run reading of the code, reproduced on the simulated cluster.

**Symptom:** A witness that had missed the activation stored a deletion at generation 1, while the volume served on
other nodes. An orchestrator that saw only that record could have erased its shards.

**Cause:** The retirement of both original copies counted as proof that the claim had never been activated.

**Fix:** The witness first asks the fleet for a later generation, and waits until all but one of the nodes that are not
retired have answered.

**Cost:** Such a claim keeps its name while two further nodes are unresponsive.

**Test:** `RolledBackCopies.WitnessThatMissedTheActivationDoesNotCancelTheClaimOfALiveVolume`.
