# ListBuckets showed a bucket whose creation had failed, or that was deleted

**Status:** fixed.

**Found by:** `bench/scenario names --seed 305`.

**Symptom:** A listing included a claim whose members were frozen, and which was then cancelled.

**Cause:** A `claimed` entry could stand for a bucket in use, because the update to `active` was optional. So it had to
be listed whenever its members did not answer. The updates of a deletion were optional too.

**Fix:** A tenant's bucket is acknowledged, and gets its first key, only after a majority of the registrars has it as
`active`. ListBuckets omits the claims that carry this promise; `key revoke` still visits them. A deletion is refused
unless it is registered first, and acknowledged only once that is final. The fault checker requires exact listings
again.

**Failed attempts:** af892e4 relaxed the checker instead.

**Cost:** Deleting a tenant's bucket, and its first use, need the registrars. `NameEntry` has the appended field
`requires_activation`.

**Test:** `tests/unit/fleet/bucket_listing_test.cpp`.
