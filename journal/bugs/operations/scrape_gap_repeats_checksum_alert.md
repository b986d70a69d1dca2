# One failed scrape repeats an old checksum alert

**Status:** fixed in 0.5.0.

**Symptom:** An hour after a failed scrape, `FhvChecksumMismatch` fired for a node whose counters had not changed.

**Cause:** The rule compared each counter with its sample of an hour before, and took a missing sample for a change.

**Fix:** It compares with the last sample of the day before that time.

**Test:** `tests/integration/alerts_test.yml`.
