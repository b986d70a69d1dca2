# A node kept the keepers that were drained while it was down

**Status:** fixed.

**Found by:** model-run testing of drains, on real processes.

**Symptom:** Seven of 13 hosts were drained and switched off while another rebooted. None of its later failovers ended.

**Cause:** It could not learn of the drain, and a change of the keepers needs a quorum of the former ones.

**Fix:** A keeper's drain [ends its epoch](../../decisions/drain-table.md), after which it confirms no disk that chose it earlier. The node
fetches the drains at its start, and no longer waits for such keepers.

**Cost:** A node that was down while three of its nine keepers were drained is not confirmed, so its volumes resume only with their
witnesses, even if those keepers still run.

**Test:** `DrainedDuties.NodeReplacesKeepersThatWereDrainedInItsAbsence` and `UncordonedKeepersDoNotConfirmADiskFromBeforeTheirDrain`; the
model `keeper_drains`.
