# Replaced objects that gets kept counted against no quota

**Status:** fixed.

**Found by:** model-run testing of connectors.

**Symptom:** A tenant with a quota of 64 MiB held 432 MiB.

**Cause:** A replaced object returned its quota at once, and any number of them could be renewed for an hour.

**Fix:** A retired blob with a reader's lease counts as overhead. A bucket reports its overhead to the key volume
whenever that has grown by its allowance, so the sum over a tenant's buckets is bounded too. A blob in its 4 s grace
period does not count, so fast overwrites are never refused.

**Cost:** Puts answer 503 while the overhead exceeds the quota and 64 MiB; a gateway of 0.3 answers 403 or 500. Records
and replies have appended fields.

**Test:** `OnlyVersionsThatGetsKeepStopPuts` in `tests/unit/bucket/overhead_test.cpp`, and
`VersionsThatGetsKeepCountOverAllBucketsOfATenant` in `tests/unit/bucket/gateway_fault_test.cpp`.
