# A put whose gateway died held its quota

**Status:** fixed.

**Found by:** model-run testing of buckets.

**Symptom:** The repeated put got 403 for as long as no other write succeeded.

**Cause:** Only successful mutations reclaimed expired data, and only their results told the gateway of any.

**Fix:** A quota refusal reports expired data, and the gateway reclaims it and retries. The collection of allowances
does the same in the tenant's other buckets. A gateway also checks each bucket that it reads once a minute.

**Cost:** One read per minute, thread and bucket in use.

**Test:** The two `RefusedPutReclaims` tests in `tests/unit/bucket/gateway_fault_test.cpp`.
