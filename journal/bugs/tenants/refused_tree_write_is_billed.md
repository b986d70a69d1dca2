# A tree's refused operations were billed

**Status:** fixed.

**Found by:** model-run testing of the operator's tools.

**Symptom:** 50 writes that got EDQUOT were billed as 50 MB. Each poll of a lock and each acquisition of a capability counted as a request.

**Cause:** An errno is part of a successful reply, which the owner did not inspect.

**Fix:** Only successes, ENOENT, ENODATA and ENXIO count. Conflicting locks and capabilities do not.

**Cost:** See [billing.md](../../decisions/billing.md).

**Test:** `test_mount` and `test_nfs` in `test_tenant_bills.py`.
