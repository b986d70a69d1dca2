# The dashboard could show an outdated `drained` for 5 minutes

**Status:** fixed.

**Found by:** a model-run review of the drain's checks.

**Symptom:** The cached confirmation of a drain outlasted the report of a lost sector that the drained node may hold.

**Cause:** Only a change of the unresponsive nodes discarded it.

**Fix:** So does a change of the draining nodes, or of the volumes that are damaged, lack writes or are `unknown`. It is
refreshed every minute, which bounds the delay for anything else, such as an edited inventory.

**Cost:** An open page causes more scans.

**Test:** `Erasure.ConfirmationOfADrainEndsWithTheReportOfALostSector`.
