# With the root down, a gateway that had missed a setting failed all ranges

**Status:** fixed.

**Found by:** model-run testing of split buckets.

**Symptom:** Every request answered 503, although its range was healthy.

**Cause:** The range answered `settings_differ`, and the gateway read settings only from the root.

**Fix:** It asks that range first, and adopts its copy if that is newer than its own. The copy now includes whether grants are suspended. A range that lacks this, since a program of 0.5 made the copy, or whose bounds await a repair, reports no settings.

**Cost:** One more round trip if the range's copy is the outdated one. A refusal by a policy still needs the root.

**Test:** `test_ranges_serve_a_gateway_that_has_missed_a_setting_while_the_root_is_down` and `BucketSplit.RangeReportsItsCopyOfTheSettingsOnlyWithTheSuspensionOfGrants`.
