# A probe disabled a connection's keepalives

**Status:** fixed.

**Found by:** a model's review of the resend journal, and then `/proc/net/tcp`.

**Symptom:** Once a possible resend had probed another connection of its address, that connection had no keepalive timer. After its client's power loss, it would count against
`--max-connections` until the gateway's restart.

**Cause:** The probe ended by clearing `SO_KEEPALIVE`, which the gateway sets on every connection.

**Fix:** The probe changes only the two intervals, and restores them.

**Cost:** None.

**Test:** `test_probed_connection_keeps_its_keepalive_timer` in `tests/integration/test_nbd_resends.py`.
