# A restarted vhost gateway executed a write again

**Status:** fixed, and [across a migration](vhost_destination_repeats_write.md) too.

**Found by:** a review of the vhost gateway, after the same bug in `fhv map`.

**Symptom:** A write took effect, and the gateway was killed before its completion. The next gateway executed it over
another machine's later write.

**Cause:** The unfinished request got a new request id.

**Fix:** Each queue records its writes' ids in a file (../../decisions/vhost-restarts.md).

**Cost:** A file of 32 bytes for each entry of a queue.

**Test:** `test_restarted_gateway_does_not_repeat_a_write_that_has_taken_effect` in `tests/integration/test_vhost.py`.
