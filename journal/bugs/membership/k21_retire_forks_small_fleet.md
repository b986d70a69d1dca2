# A partition and a retirement forked a volume in a small fleet

**Status:** fixed.

**Found by:** model-run testing of membership changes.

**Symptom:** Two cut-off members served without a recorder, and `node retire` let the third continue too.

**Cause:** A volume must survive the failure of a rack, so the recorder is optional if that rack has every candidate. No scan
can then tell a dead pair from a serving one.

**Fix:** The command refuses a lone copy without `--powered-off`. A node also counts the registrars that it knows as
recorders, even if its file lacks them. What a false assertion can cause is in docs/reference/guarantees.md.

**Failed attempts:** A refused connection is not taken as proof of a stopped node, since a firewall can send one. Requiring
the flag only where the recorder is optional was unsound (retire_assumes_recorder_forks.md).

**Cost:** A lone copy needs the flag. In a fleet of three hosts, a fourth registrar that was removed with `--force` holds up
failovers until it is retired.

**Test:** `RetirementEvidence.PairThatNeedsNoRecorderMustBePoweredOff` and
`RetirementEvidence.PairWithAnOldInventoryUsesARegistrarAsItsRecorder`. The original case's `retire` is now refused.
