# Puts went unbilled during an upgrade

**Status:** fixed.

**Found by:** a model-run test of the operator's tools, with the programs as separate processes.

**Symptom:** Through a gateway of 0.6, a put of 3 MiB added 0 received bytes if its data shard's owner ran 0.6 and its key's owner 0.5.

**Cause:** The data shard left the chunks to the publication, whose owner ignores `staged_bytes`. The gateway had checked only the owner of the chunks.

**Fix:** The result of `StageBlob` shows whether the key's owner reads `Billing`. Otherwise the chunks count when they arrive.

**What remains:** A put during which its key moves from an owner of 0.6 to one of 0.5 is not billed for its bytes.

**Cost:** None. No message or field is added.

**Test:** `tests/compatibility/test_mixed_bills.py`.
