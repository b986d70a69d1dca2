# A revoked token deleted a volume after a link loss of 0.7 s

**Status:** fixed.

**Found by:** model-run testing of the operator's tools.

**Symptom:** An idle orchestrator admitted a token that had been revoked 30 s earlier.

**Cause:** It fetched the revocations only during a request, and after 300 ms without an answer used its old list. It also checked the
token before it waited for the body, which a client can delay for a minute.

**Fix:** `refresh_revocations` fails unless two nodes have answered within the last second, and asks up to 50. The API calls it once the
body has arrived, and answers 503 if it fails. Only the routes that describe an outage use the old list, which is now renewed every 10 s.

**Cost:** The API refuses requests while fewer than two nodes answer. An idle orchestrator makes five calls every 10 s.

**Test:** `test_revocation_outages.py`, `RevocationCacheTest.*`.
