# A plain `node retire` banned a backfill source with the only intact version of a sector

**Status:** fixed.

**Found by:** model-run testing of membership changes.

**Symptom:** The owner had a latent bad sector, and its former mirror was only cut off. The command exited 0, and the sector
stayed lost after the partition.

**Cause:** The checks refused only known damage, or a volume without any complete copy. Only the backfill of a second copy
finds a latent bad sector.

**Fix:** Without `--powered-off`, each volume of which the node is a copy or a backfill source needs two complete copies on
other nodes.

**Failed attempts:** None.

**Cost:** The retirement of a dead node that still has a copy needs a drain first, or that option. The fault campaign,
`test_move_pulls_from_a_mirror_in_backfill` and `PartialRetirement.NeedsNoAnswerFromNodesThatWereRetiredEarlier` now pass it.

**Test:** `RetirementEvidence.PlainRetirementOfACopyNeedsTwoCompleteCopiesOnOtherNodes`.
