# Finished gets made an empty bucket refuse puts

**Status:** fixed.

**Found by:** model-run testing of the gateways' fixes.

**Symptom:** After two finished downloads and deletions, puts got 503 for 17 s. No release had it.

**Cause:** A get never released its lease, and a leased version counts as overhead (open_gets_bypass_quota.md).

**Fix:** A blob lists up to 32 readers, and each get releases its lease when it ends. The lease of a failed gateway, or
of further readers, still has to expire.

**Cost:** One more write per get of over a second. `RenewBlob` and the blob record have appended fields.

**Test:** `GatewayFault.VersionStaysOnlyUntilItsLastGetHasEnded`.
