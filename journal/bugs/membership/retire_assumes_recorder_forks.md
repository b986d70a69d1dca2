# A plain retirement forked a volume after the topology had changed

**Status:** fixed.

**Found by:** model-run testing of retirements and drains.

**Symptom:** Two members failed over without a recorder. Once a host was added or a rack was edited, `node retire` no
longer asked for `--powered-off`, and both sides served.

**Cause:** The command judged by today's registrars and racks whether the members had needed a recorder. They had
decided by those that they knew.

**Fix:** That inference is deleted: a lone copy always needs `--powered-off`.

**Cost:** As in retire_with_recorder_forks.md.

**Test:** `RetirementEvidence.GrowthOfTheFleetIsNoEvidenceOfARecorder`. The original case's `retire` stays refused in
both modes.
