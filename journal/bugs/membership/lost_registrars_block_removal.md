# Retired registrars could not be drained or removed

**Status:** fixed.

**Found by:** model-run testing of retirements and drains.

**Symptom:** After half of the registrars were retired, `drain` and `cluster remove-node` asked to start them, until
something else rebuilt the name index.

**Cause:** `prepare_erasure` read the index before the step that would have rebuilt it.

**Fix:** If the index is unreadable and every unresponsive node is retired, it rebuilds the index first, and scans
again.

**Cost:** One more scan in that case.

**Test:** `Erasure.RetiredMajorityOfTheRegistrarsCanBeDrained`.
