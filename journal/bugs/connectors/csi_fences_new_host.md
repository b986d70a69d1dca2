# A resumed CSI publication fenced a later host

**Status:** fixed.

**Found by:** a reproduction with a frozen controller.

**Symptom:** The pod on the host to which the disk had been published meanwhile got `EIO`.

**Cause:** `attachment take` did not depend on the attachment that the controller had read.

**Fix:** It passes that epoch with `--if-epoch`, and the owner refuses the change if a holder has changed since.

**Cost:** The epoch uses `Attach::open_epoch`, which an owner of 0.5 ignores for a takeover. A call that is delayed
before its read still counts as the later one, since CSI has no order.

**Test:** `test_delayed_call_does_not_fence_a_later_publication` in `tests/integration/test_csi.py`.
