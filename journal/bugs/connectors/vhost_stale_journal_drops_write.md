# A vhost gateway acknowledged a write that it had not executed

**Status:** fixed. No release had it.

**Found by:** model-run testing of the devices, with a rollback of the gateway.

**Symptom:** After a rollback to 0.5.0 and a second upgrade under one guest, a write succeeded and its sector kept the old content.

**Cause:** The head descriptor alone identified a record of the write journal. 0.5.0 had completed the record's request without
clearing it, so a new write was sent with the old request id, and the volume answered with the stored result.

**Fix:** A record has its request's type and range, and applies only while the request has the status byte that the gateway
stores at its start. [vhost-restarts.md](../../decisions/vhost-restarts.md) has the other options.

**Cost:** A request reads one more byte of the guest's memory, and a write stores one. This was not timed.

**Test:** `test_stale_journal_record_does_not_suppress_a_later_write` in `tests/integration/test_vhost.py`.
