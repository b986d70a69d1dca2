# A copy of the null version to its key erased a concurrent put

**Status:** fixed.

**Found by:** model-run testing of versioned buckets.

**Symptom:** With versioning suspended, CopyObject of `KEY?versionId=null` to KEY succeeded, and so did a put meanwhile. The key then had
only the old content.

**Cause:** A named source counted as immutable, so its publication had no condition. A put replaces the null version.

**Fix:** A copy of any named version to its own key is published only if that version is unchanged (`Condition::if_version_unchanged`), and
otherwise starts again. A condition on the current object would be wrong, since the null version need not be current.

**Cost:** One more read of a row in such a copy. An owner of 0.5 ignores the condition.

**Test:** `test_copy_of_the_null_version_to_its_key_never_erases_a_concurrent_put` in `tests/integration/test_s3_conflicts.py`.
