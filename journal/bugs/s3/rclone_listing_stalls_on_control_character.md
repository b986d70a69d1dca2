# A control character in a key stalled rclone

**Status:** fixed.

**Found by:** model-run testing with stock clients.

**Symptom:** With the documented settings, `rclone ls` took about 50 s.

**Cause:** XML 1.0 cannot represent such a character, and with `provider=Other` rclone asks for URL encoding only after
its retries.

**Fix:** The documented settings include `list_url_encode=true`. The gateway cannot encode keys unasked, since other
clients would then misread them.

**Cost:** None.

**Test:** `exercise_rclone` in `tests/integration/test_s3_clients.py` takes its settings from the manual.
