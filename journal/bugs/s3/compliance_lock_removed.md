# `volume delete --force` destroyed versions under a compliance lock

**Status:** fixed.

**Found by:** a model's reading of the limits in the manual.

**Symptom:** The command exited 0 and deleted a version with a year of compliance retention. `accept-loss` did not mention locks either.

**Cause:** `--force` skipped every check of the content.

**Fix:** Only `--ignore-compliance-locks` deletes such a bucket ([design](../../decisions/compliance-deletion.md)), and `accept-loss` says
that the lost writes include their locked versions.

**Cost:** `--force` reads every version of a bucket with object lock, and needs all its ranges.

**Test:** `tests/integration/test_s3_compliance_deletion.py`, `LockedFleet` in `tests/unit/bucket/split_fleet_test.cpp`, and
`SearchFindsAComplianceLockThatAnEarlierReleaseHasStored` in `version_test.cpp`.
