# Running imports timed out on a shared link

**Status:** fixed.

**Found by:** model-run testing of backups.

**Symptom:** Of 24 incremental imports over one link of 100 Mbit/s, nearly all were rolled back while their data was
arriving.

**Cause:** Each renewal waited behind up to 8 MiB on the data connection, for longer than the timeout of 10 s.

**Fix:** `AdvanceImport` uses the control channel, as a renewal in [the exemption of control
requests](../limits/limit_expires_live_sessions.md).

**Cost:** None beyond that of the exemption.

**Test:** `RequestClassTest.RenewalsBypassAStalledDataConnection`.
