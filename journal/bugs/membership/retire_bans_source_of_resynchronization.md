# A plain `node retire` banned the last complete copy while the mirror resynchronized

**Status:** fixed.

**Found by:** model-run testing of retirements.

**Symptom:** The mirror restarted from an old disk, and the owner was partitioned during the resynchronization. `fhv node
retire` banned the running owner without a warning, and 27 acknowledged writes were lost.

**Cause:** `may_lose_backfill` required a backfill source, which a generation with the cause `restart` does not have.

**Fix:** It holds whenever a copy is retired and no surviving one reports that it is complete.

**Failed attempts:** None.

**Cost:** The retirement of one copy also needs `--powered-off` if the other has restarted since, as its disk may be old.

**Test:** `RetirementEvidence.SourceOfAResynchronizingMirrorIsRetiredOnlyIfPoweredOff`.
