# A plain retirement banned the only complete copy of a volume

**Status:** fixed.

**Found by:** model-run testing of the core under faults.

**Symptom:** The owner was cut off during its new mirror's backfill. `node retire` of the owner exited 0, and the volume stopped
with lost writes.

**Cause:** The check for `--powered-off` counted the incomplete mirror as a surviving copy.

**Fix:** The flag is also needed for a volume whose survivor `may be incomplete`.

**Failed attempts:** None.

**Cost:** The flag is needed even if a replaced copy could still complete that survivor, which a scan cannot show.

**Test:** `RetirementEvidence.LastCompleteCopyIsRetiredOnlyIfPoweredOff`.
