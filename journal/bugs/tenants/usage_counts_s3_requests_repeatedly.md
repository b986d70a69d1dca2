# S3 requests were billed repeatedly

**Status:** fixed.

**Found by:** model-run testing of buckets.

**Symptom:** A part or a change of tags counted as two requests, a page of a listing once per range, and a 304 with 1 MiB. Refused puts of over 1 MiB, gets
with an outdated If-Range, copies, batch deletions and websites were wrong too.

**Cause:** The owner counted the gateway's commands, and the gateway evaluated a get's conditions after the first chunk.

**Fix:** The gateway marks its commands, and the owner evaluates the conditions.

**Cost:** See [billing.md](../../decisions/billing.md).

**Test:** `test_tenant_bills.py`.
