# Residual records outgrew a scan reply

**Status:** fixed.

**Found by:** model-run stress testing.

**Symptom:** With about 157,000 records on a node, `node retire` always failed.

**Cause:** A node returned all records in one reply, which is limited to 48 MiB.

**Fix:** Scans and queries by name read pages of 8,192 records, by volume id. Each page has its own timeout.

**Cost:** Appended fields, and a round trip per page.

**Test:** `ScanPages.BoundEachReplyAndOmitNoRecord`.
