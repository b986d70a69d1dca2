# A renewed certificate was ignored

**Status:** fixed.

**Found by:** model-run testing.

**Symptom:** An HTTPS server kept its old certificate until it was restarted.

**Cause:** It read the files only at its start.

**Fix:** When it accepts a connection, at most once a second, it compares the files' modification times. It keeps the previous
certificate while they are invalid. A reload on SIGHUP was rejected, since a renewal would then need a hook.

**Test:** `test_renewed_certificate_is_served_once_its_key_matches` in `tests/integration/test_long_running_gateway.py`.
