# A bucket that a gateway of 0.2.0 created was exempt from its tenant's quota

**Status:** fixed.

**Found by:** model-run testing of upgrades.

**Symptom:** A tenant stored 50 MiB under a quota of 10 MiB.

**Cause:** `tenant quota` checked only the nodes' versions.

**Fix:** It calls `enable_feature`, which waits for connected programs of 0.2.0 and then refuses the scans that their
CreateBucket needs.

**Cost:** Gateways must be upgraded before the first quota. A bucket that is exempt already needs a repeated `tenant
quota`.

**Test:** `test_previous_gateway_blocks_restores_deletions_and_quotas` in `tests/compatibility/test_rolling_upgrade.py`.
