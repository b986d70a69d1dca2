# A plain retirement forked a volume whose recorder was retired too

**Status:** fixed.

**Found by:** model-run testing of retirements and drains.

**Symptom:** Two members failed over behind a partition, with a third node there as the recorder. `node retire` of the
three let the outdated copy serve too.

**Cause:** The command inferred from the topology that a failover would have been recorded, but it cannot read the
records of the nodes that it retires.

**Fix:** A lone copy always needs `--powered-off`. The recorders remain as a second safeguard. A survivor that is a lone copy
only after the scan has [its own file](late_lone_copy_forks.md).

**Cost:** Every retirement that leaves a lone copy needs the flag.

**Test:** `RetirementEvidence.PairThatServesWithItsRecorderBehindAPartitionIsNotRetired`, `retired=3 plain` in
`model_test`, and `check_plain_retirement` in the simulator. The original case's `retire` is now refused.
