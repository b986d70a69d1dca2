# A latency spike of storage that all hosts share marked one of them

**Status:** fixed.

**Found by:** `test_rack_loss_during_a_drain_leaves_other_volumes_alone`, which failed once in `make test`. That run left no log. With 16 clusters on one disk, 2 of 48 runs failed the same
assertion, each after a mark such as "a durable write takes 37.9 ms, against 0.9 ms on its peers". 0.5.0 failed none of 48, although it has the same rule.

**Symptom:** A healthy host was marked, and its volumes failed over.

**Cause:** The disk's latency changed between 0 and 50 ms from one second to the next, for all nodes alike. Samples of the same second agreed, but the detector compared a host with peers that
it had sampled up to 1.5 s earlier, or afterwards. Only one of the three rounds of a verdict was simultaneous.

**Wrong guess:** that a shortage of CPU time was taken for a slow disk. Of 116 samples above 9 ms, 113 had free CPU time.

**Fix:** Every round after the first starts together with the peers' samples. Concurrent examinations wait for the same start, so that they still share them.

**Cost:** A verdict can take a second longer, and peers are sampled in every round of it instead of every other one.

**Test:** `SlowHost.DisksThatSlowDownTogetherMarkNothing`.
