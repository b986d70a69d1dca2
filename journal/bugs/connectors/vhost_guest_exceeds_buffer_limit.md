# A guest with many queues exceeded the vhost gateway's buffers

**Status:** fixed.

**Found by:** model-run testing of the connectors, with QEMU guests.

**Symptom:** One write of 31.5 MiB on each of 32 queues made the gateway grow by 977 MiB.

**Cause:** A queue below its share was admitted a request of any size.

**Fix:** A request runs in parts that fit the free buffers, of at least 128 KiB.

**Cost:** While the buffers are full, a large request takes several round trips.

**Test:** `test_many_queues_share_the_buffers_of_their_device` in `tests/integration/test_vhost.py`.
