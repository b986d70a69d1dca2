# A restarted vhost gateway executed the writes of a guest that had migrated

**Status:** fixed.

**Found by:** model-run testing of the connectors, with QEMU guests.

**Symptom:** A guest wrote 'old' and then 'new' on the destination. The source's gateway restarted, and the block
returned to 'old'.

**Cause:** QEMU starts the queues at every reconnection, also in the state `postmigrate`, and the source's memory still
listed the request.

**Fix:** A device whose first queue starts while QEMU logs takes no request until the guest submits another one, or the
logging ends (../../decisions/vhost-restarts.md).

**Cost:** After a restart during a migration, a guest that only waits for its unfinished requests waits until the
migration ends.

**Test:** `test_requests_of_a_guest_that_may_have_migrated_wait_for_it_to_run` and
`test_migration_of_a_paused_guest_waits_for_its_inherited_requests` in `tests/integration/test_vhost.py`.
