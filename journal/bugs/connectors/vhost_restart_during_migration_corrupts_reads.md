# A restart of the vhost gateway during a migration left outdated read buffers

**Status:** fixed if the gateway returns before the migration ends, and otherwise open.

**Found by:** model-run testing of the connectors, with QEMU guests.

**Symptom:** Completed reads had their earlier buffer content on the destination.

**Cause:** `vhost_user_async_close` marks the device as stopped, so QEMU frees the dirty log without reading it.

**Fix:** A gateway whose first queue starts while QEMU logs marks every page. That also covers a crash between a store
and its mark. Without a gateway nothing can mark the pages (../../decisions/vhost-restarts.md).

**Cost:** One more pass over the guest's memory.

**Test:** `test_gateway_that_restarts_during_a_migration_marks_every_page` in `tests/integration/test_vhost.py`. The
open case is an expected failure in `tests/known_bugs/test_connector_limits.py`.
