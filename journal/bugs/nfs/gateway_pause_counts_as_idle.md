# A pause of the NFS gateway counted as idle time

**Status:** fixed.

**Found by:** model-run testing of NFS.

**Symptom:** A resent REMOVE that waited 6 s in the socket of a paused gateway was taken for a new call, and ran twice.

**Cause:** Idle time was the elapsed time of the read that awaited the call.

**Fix:** The gateway samples the connection every 100 ms. A sample counts for at most 200 ms, and only if there is no
input. For partitions, see [the later fix](outage_after_reconnect_repeats_nfs_write.md).

**Cost:** A timer per connection during its resend period.

**Test:** `test_resend_is_recognized_after[gateway pause]` in `tests/integration/test_nfs_resends.py`.
