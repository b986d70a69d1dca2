# A fenced TCP writer wrote through a second gateway

**Status:** fixed.

**Found by:** model-run testing of the gateways.

**Symptom:** After `take` and `release`, QEMU reconnected to another address of the gateways' name, and overwrote its
successor's data.

**Cause:** The key of the fence included the gateway's address.

**Fix:** A record also names the client alone, and a fence matches that.

**Cost:** A client that reaches another gateway from another source address is still a different client.

**Test:** `test_fenced_tcp_writer_stays_fenced_until_a_reset` in `tests/integration/test_unclosed_writers.py`.
