# A restore replaced the content under a client of 0.2.0

**Status:** fixed.

**Found by:** model-run testing of upgrades.

**Symptom:** A restore or an import exited 0 under a gateway or a mount of 0.2.0, which then read or wrote the new
content.

**Cause:** That version has no leases, and its reads have no epoch.

**Fix:** Restores and imports are refused while a node or a connected program is older than 0.4.0, and deletions without
`--force` while one is older than 0.3.0. An idle program without a connection is fenced: a restored disk refuses reads
without an epoch, and a restored tree refuses earlier mounts.

**Failed attempts:** Refusing every read of the head without an epoch also refused the importer's own comparison.

**Cost:** No restore or incremental import during an upgrade.

**Test:** `test_previous_gateway_blocks_restores_deletions_and_quotas` in `tests/compatibility/test_rolling_upgrade.py`,
and `UsageTest.ReaderWithoutAnEpochIsFencedByARestore`.
