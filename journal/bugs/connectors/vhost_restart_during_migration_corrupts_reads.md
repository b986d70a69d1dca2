# A restart of the vhost gateway during a migration left outdated read buffers

**Status:** fixed, unless the gateway's child process is killed too and no gateway returns before the migration ends.

**Found by:** model-run testing of the connectors, with QEMU guests.

**Symptom:** Completed reads had their earlier buffer content on the destination.

**Cause:** `vhost_user_async_close` marks the device as stopped, so QEMU frees the dirty log without reading it.

**Fix:** A gateway whose first queue starts while QEMU logs marks every page. That also covers a crash between a store
and its mark. A child process keeps the socket open until QEMU has read the marks, so the migration can also end
without a gateway (../../decisions/vhost-restarts.md).

**Cost:** One more pass over the guest's memory, and the guest's requests wait for up to one pass.

**Test:** `test_gateway_that_restarts_during_a_migration_marks_every_page` in `tests/integration/test_vhost.py`. So is
`test_socket_outlasts_the_gateway_until_the_dirty_log_is_read`, and `tests/integration/test_vhost_migration.py` has a guest.
The open case is an expected failure in `tests/known_bugs/test_connector_limits.py`.
