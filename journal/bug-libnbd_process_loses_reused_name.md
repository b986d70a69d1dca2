# A long-running libnbd program gets EIO from a recreated volume, or EPERM from a restored one

**Status:** open.

**Found by:** model-run testing of the fixes in 0.4.0.

**Promises:** NBD-6; docs/block.md (`EIO` lasts "until it closes the export"). The docs define a close as
`NBD_CMD_DISC`, so this may be an accepted cost. The errors are visible, and nothing is lost.

**Trigger:** No fault. A program, such as a provisioning agent, writes a disk on a Unix socket and calls `nbd_close`.
The deletion is refused, and the operator passes `--force`, as the message suggests, and creates the name again.
`--reset`: a restore is refused, and the operator runs `attachment reset`, as the message suggests.

**Actual:** Each new handle of that process gets `EIO` (`--reset`: `EPERM`). Closing and opening again does not help.

**Cause:** `nbd_close` sends no `NBD_CMD_DISC`, so `WriterConnection::close` removes neither the `ExportBinding` nor the
record, which `reset_writers` then fences permanently.

**Repeated:** 2 of 2 runs in each mode. Control (`nbd_shutdown` first): passes.

**At 53698ab:** Does not show; this is a regression.

**Suggested fix (untested):** On a Unix socket, count an end of file between requests as a close, since the docs already
direct proxies to TCP. Otherwise document that libnbd programs must call `nbd_shutdown`.

**Fix:** None yet.

**Test:** tests/known_bugs/scripts/libnbd_process_loses_reused_name.py, an expected failure.
