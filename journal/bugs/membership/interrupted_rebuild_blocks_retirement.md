# An interrupted rebuild of the name index made `retire` ask for assertions

**Status:** fixed.

**Found by:** model-run random drains and retirements on real processes, in which an orchestrator was killed.

**Symptom:** `retire` was refused with "the name index cannot be read", although its registrars answered. It asked for `--powered-off` or
`--not-deleted`. With the latter, an operator could revive a deleted volume that the index would have refuted.

**Cause:** The registrars refuse queries from a rebuild's first step until some process completes one. Creators and drains do that, but `retire` did not.

**Fix:** `retire` awaits or repeats the rebuild, and scans again. It does so only with a quorum of the registrars, since a rebuild from a scan would register
a copy that has missed its deletion.

**Cost:** None unless a rebuild is open. Then up to 10 s and a second scan, and `--dry-run` rebuilds the index too.

**Test:** `RetirementEvidence.InterruptedRebuildDoesNotPreventARetirement`, `NameIndexRefutesACopyAfterAnInterruptedRebuild` and
`InterruptedRebuildWithoutAQuorumIsNoEvidenceAgainstADeletion`.
