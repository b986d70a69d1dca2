# A restarted survivor waited for the retired nodes

**Status:** fixed.

**Found by:** model-run testing of membership changes.

**Symptom:** After `node retire`, a volume stayed `unknown` until those nodes left the inventory.

**Cause:** The search for a later generation counted them as unresponsive, and only a retirement during the search ended it.

**Fix:** It also ends once only vacant names are unresponsive.

**Cost:** None.

**Test:** `RetirementEvidence.RestartedSurvivorDoesNotWaitForRetiredNodes`. With three hosts, the original case now needs
`--powered-off`, `--current-inventory` and `--not-deleted`.
