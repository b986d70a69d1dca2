# A blocked log stopped I/O

**Status:** fixed.

**Found by:** model-run testing.

**Symptom:** While the reader of standard error was stalled, a thread that logged a line served no client.

**Cause:** The event loop wrote each line with a blocking call.

**Fix:** A line is written at once only if standard error has room. Otherwise a temporary thread writes it, from a backlog of
up to 1 MiB. Always using a thread was rejected, since a crash would lose the last lines. A log file on a hung disk still blocks.

**Test:** `test_gateway_serves_while_its_log_is_not_read` in `tests/integration/test_long_running_gateway.py`.
