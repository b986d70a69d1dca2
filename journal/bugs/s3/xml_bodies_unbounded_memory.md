# XML bodies had no total memory bound

**Status:** fixed.

**Found by:** model-run testing of buckets.

**Symptom:** A revoked key made a gateway hold 850 MiB with 100 connections.

**Cause:** XML bodies were outside every budget, and were read before the key was checked. Bodies of puts of up to 1 MiB
were outside it too.

**Fix:** XML above 128 KiB comes from a budget of 192 MiB, of which a tenant never holds more than it leaves free. The
key is checked before such a body is read. A small put takes a slot of the transfers' budget, and is staged in small
chunks if there is none.

**Cost:** One more read before a large XML body, and 503 when the share is spent. `StageBlob` has the appended field
`is_required`.

**Test:** `tests/integration/test_s3_gateway_memory.py`.
