# A vhost gateway acknowledged a write that it had not executed

**Status:** fixed. No release had it.

**Found by:** model-run testing of the devices, with a rollback of the gateway.

**Symptom:** After a rollback to 0.5.0 and a second upgrade under one guest, a write succeeded and its sector kept the old content.

**Cause:** The head descriptor alone identified a record of the write journal. 0.5.0 had completed the record's request without
clearing it, so a new write was sent with the old request id, and the volume answered with the stored result.

**Fix:** A record has its request's type and range, and applies only while the request has the status byte that the gateway
stores at its start. [vhost-restarts.md](../../decisions/vhost-restarts.md) has the other options.

**Cost:** A request reads one more byte of the guest's memory, and a write stores one. The table has 4 KiB requests per second at
depth 32 (`bench/vhost`, median and range of five alternating runs, load average above 50 on 32 cores). The noise exceeds the
differences. Three earlier runs against an older build had 19% to 34% fewer reads. Large requests were not timed.

| job | before | after |
|---|---|---|
| Reads | 52,100 (34,200 to 64,700) | 48,000 (37,600 to 97,300) |
| Writes | 32,100 (26,600 to 40,200) | 34,200 (24,400 to 49,600) |

**Test:** `test_stale_journal_record_does_not_suppress_a_later_write` in `tests/integration/test_vhost.py`.
