# A copy sent nothing while its target was stalled

**Status:** fixed.

**Found by:** model-run testing of the fix for [the version id of a long copy](long_copy_omits_version_id.md).

**Symptom:** Under a bandwidth limit, a copy sent no byte from its 9th second until the owner had staged it, or in a versioned bucket published it. The client's read timeout expired.

**Cause:** The response waited until the version id was known. It was unknown before the staging, and during a publication that had begun within 12 s.

**Fix:** The gateway knows an id at both times. Before the staging it draws one, with an ordinal 2^40 above its clock. For an early publication it takes the reserved nonce with its
clock as the ordinal. If a newer version outdates that id before it is announced, the gateway publishes again and lets the owner choose. Publishing every copy under its reserved ordinal was
rejected, since short copies would then starve a long one to the same key.

**Cost:** A staged copy takes another round trip if the key has a higher ordinal, as after a long copy. Only that second publication still delays the response.
An owner of 0.5 ignores a drawn id, so that copy is stored and reports an error. A gateway thread that has not yet learned that versioning is enabled announces no id for an unstaged copy.

**Test:** `test_copy_starts_its_response_while_its_target_is_stalled`.
