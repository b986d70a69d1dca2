# Another connection of an NFS client evicted a stored result

**Status:** fixed.

**Found by:** a model-run review of the fix for [late resends](outage_after_reconnect_repeats_nfs_write.md).

**Symptom:** A resent REMOVE ran twice, and deleted a later file, after only one other call from its address.

**Cause:** The address and 24 bits of the transaction id select a slot. With `nconnect` or behind NAT, an address has several
counters, so each change of another connection replaced the result with a probability of 2^-24.

**Fix:** A slot also keeps the last result of another connection. An eviction now needs collisions with two different connections
between a call and its resend: about 3 in 10^8 after 4,096 calls. [The resend then fails](evicted_nfs_call_runs_twice.md).

**Failed attempts:** None. A slot per transaction id was rejected, since it would store every result for a day.

**Cost:** Two appended fields. The records can take twice the space.

**Test:** `test_resend_is_recognized_after_another_connection_of_its_address_has_used_its_slot` in
`tests/integration/test_nfs_resends.py`.
