# Plain writes failed with EAGAIN when a tree added data shards

**Status:** fixed.

**Found by:** model-run testing of file trees.

**Symptom:** With default mount options, `dd` failed whenever the tree grew by itself. Nobody had moved or resized it.

**Cause:** Each growth starts a generation of the root, whose pipeline refused the requests of that moment as it does in a move.

**Fix:** The owner marks those refusals, and a client then awaits the attachment even without a retry timeout. A first attempt delayed the requests on the owner, which would also have
served clients of 0.5. The simulator rejected it, since a sealed owner must refuse at once.

**Cost:** A request waits for up to 5 s per growth. Mounts and gateways of 0.5 ignore the mark.

**Test:** `ShardedTree.GrowthRefusesNoRequestOfAClientWithoutARetryTimeout`.
