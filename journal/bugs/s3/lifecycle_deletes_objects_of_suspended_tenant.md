# Lifecycle rules deleted a suspended tenant's objects

**Status:** fixed.

**Found by:** model-run testing of suspensions.

**Symptom:** All 1,500 objects expired during a suspension, in which the tenant could neither read them nor withdraw the rule. A suspension
of over 7 days also aborted its multipart uploads.

**Cause:** A step has no access key, so it did not count as a request of the tenant. The idle time of an upload kept running.

**Fix:** A suspended owner refuses `ApplyLifecycle`, and a gateway sends none to a shard whose root is suspended. A range with pending
expirations asks for one `ReclaimSpace` during a suspension, which records it. Its uploads then expire no earlier than 7 days after the
first mutation that follows the suspension.

**Cost:** One field of the state record. A suspension that no hourly scan sees still counts as idle time. After the resumption, the rules
wait for the next scan.

**Test:** `AppliesNoRuleWhileTheTenantIsSuspended` in `tests/unit/bucket/expiry_scan_test.cpp`, `AppliesNoRuleWhileItsRootIsSuspended` in
`split_test.cpp`, and `IdleTimeOfAnUploadStartsAgainAfterASuspension` in `clock_test.cpp`.
