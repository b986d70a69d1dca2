# A retirement revived a deleted volume if the name index was unreadable

**Status:** fixed.

**Found by:** model-run testing of retirements and drains.

**Symptom:** A mirror that had missed a deletion served beside a new volume of that name. The output also had a literal
`\x0a`.

**Cause:** `plan_deletions` took a failed query for success. The command printed several lines through a function that
escapes control characters.

**Fix:** Without the index, a lone copy needs `--not-deleted`. Even with it, a copy whose name another current volume
has is refused until `--deleted NAME` discards it. Each line is printed separately.

**Cost:** A retirement that leaves a lone copy and no majority of the registrars needs the flag, as is usual with three
or four hosts.

**Test:** `RetirementEvidence.UnreadableNameIndexIsNoEvidenceAgainstADeletion`,
`RetirementEvidence.ReusedNameRefutesACopyWithoutTheNameIndex` and `test_retire_prints_its_warning_on_a_separate_line`.
The original case's `retire` is now refused.
