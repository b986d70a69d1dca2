# An NFS WRITE that was resent after 2 minutes ran twice

**Status:** fixed.

**Found by:** a review of the documented limits, and model-run testing with Linux's NFS client.

**Symptom:** A gateway crashed after a WRITE and returned 123 s later. The client's resend overwrote another client's
later write.

**Cause:** The stored result of a WRITE was ignored after 2 minutes, in favour of a reverted VM that reuses its
transaction ids. A hard mount resends without limit.

**Fix:** A WRITE is deduplicated as long as any other call. The owner ignores `RequestId::max_age_seconds`, also from a
gateway of 0.3.0.

**Cost:** [K3](k3.md) now applies to WRITE for a day instead of 2 minutes.

**Test:** `DerivedRequestIdTest.RepeatsAResultOfAnyAge`.
