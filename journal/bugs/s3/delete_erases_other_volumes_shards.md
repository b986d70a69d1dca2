# A deletion erased the shards of a displaced bucket

**Status:** fixed.

**Found by:** model-run testing of leads from the code.

**Symptom:** With an outdated cluster.toml, `volume delete data --force` erased the data shards of `tenant_bucket.data`.

**Cause:** A query for a name also returns the displaced bucket. `delete_rootless_shards` did not compare names, and
took a root on unlisted nodes for absent.

**Fix:** It compares the name, and requires that no node's inventory differs and that every listed node answers.

**Cost:** Rootless shards cannot be deleted while an inventory is being distributed.

**Test:** `RootlessShard.DeletionSparesTheShardsOfADisplacedBucket`.
