# After `accept-loss`, a get returned zeros

**Status:** fixed.

**Found by:** model-run testing of connectors.

**Symptom:** A get answered 200 under the original ETag, with zeros in place of lost chunks.

**Cause:** A loss can remove the chunks or the location of a blob and keep its later publication. Holes read as zeros. A
lost manifest likewise made a copy read an empty source.

**Fix:** A root or data shard fails a read whose range has a hole, since a bucket writes every byte of a blob. A missing
manifest is an error too.

**Cost:** One more index lookup per chunk that is read; not measured.

**Test:** `tests/unit/bucket/accepted_loss_test.cpp`.
