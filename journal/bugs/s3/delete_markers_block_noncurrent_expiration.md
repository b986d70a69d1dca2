# Versions below many delete markers never expired

**Status:** fixed.

**Found by:** model-run testing of lifecycle rules.

**Symptom:** Under `NewerNoncurrentVersions`, no version below 1,500 markers expired.

**Cause:** Each step counted the key's newer versions from its first row, gave up after about 1,020 rows, and skipped the version.

**Fix:** A step that runs out of budget stops at that version, and stores the count's cursor and the counted ordinals. The next one reads those again, since a stored number would include versions that a client has deleted meanwhile.

**Cost:** Up to 115 further reads per step.

**Test:** The two tests `PassCountsVersionsBelow*` and `VersionThatIsDeletedBetweenTwoStepsNoLongerCounts` in `tests/unit/bucket/version_test.cpp`.
