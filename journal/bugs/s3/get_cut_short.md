# On a node with little space, a stall in a get's first second cut it short

**Status:** fixed.

**Found by:** model-run testing of the known issues.

**Symptom:** With under 8 GiB free, a stall of 6 s and a replacement ended a get after 6 of 64 MiB.

**Cause:** A get took its lease after a second, and the grace period is then 4 s ([first fix](k19.md)).

**Fix:** The owner's reply says when that period applies. The gateway then starts the response only once it holds the whole selection, or has stored a lease beside its first reads. An earlier
failure is a 503. If the bucket takes no write, the get proceeds without a lease. A longer period on such nodes was rejected again, since it would refuse other volumes' writes.

**Cost:** None with 8 GiB free. These are median latencies in ms on nodes of 2 GiB, for three runs of alternating requests on a machine with a load of twice its cores. The first two rows show the
[watch for a stale route](stale_route_fails_healthy_keys_for_retry_timeout.md).

| request | before | after |
|---|---|---|
| Put of 4 KiB, split bucket | 2.18, 1.18, 1.88 | 2.26, 1.50, 1.89 |
| Get of 4 KiB, split bucket | 0.23, 0.39, 0.36 | 0.26, 0.33, 0.34 |
| Get of 2 MiB | 4.5, 4.9, 4.9 | 5.1, 5.0, 5.5 |
| Get of 16 MiB | 26.0, 28.5, 28.0 | 31.0, 26.7, 27.6 |

**Test:** `test_get_outlasts_a_stall_of_its_gateway_and_a_deletion`, which no longer skips such nodes.
