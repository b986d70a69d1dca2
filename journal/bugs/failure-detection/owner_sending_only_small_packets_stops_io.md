# An owner that could send only small packets was not failed over

**Status:** fixed.

**Found by:** model-run testing of failure detection.

**Symptom:** With the owner's outgoing packets above 1,500 bytes dropped, large writes hung, and it kept replacing healthy mirrors.

**Cause:** The [probe for a wrong MTU](dropped_large_packets_stop_io.md) padded only its request.

**Fix:** The reply repeats the padding. The original case fails over after 31 s. In the simulator it takes 70 s, because a
recovery generation interrupts the first check.

**Cost:** 9 KiB more per padded probe. One appended field.

**Test:** `DroppedLargePackets.OwnerThatSendsOnlySmallPacketsIsReplacedForGood`.
