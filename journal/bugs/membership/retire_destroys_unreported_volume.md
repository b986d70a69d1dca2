# A plain retirement banned all members of a volume if the name index was unreadable

**Status:** fixed.

**Found by:** a review of the retirement's checks.

**Symptom:** `node retire` of three nodes that were only cut off succeeded with a warning, and their volume was lost.

**Cause:** The command asked for `--powered-off` only if it listed a volume without a surviving copy. Without the name
index, nothing lists a volume whose members are all unreachable.

**Fix:** It also needs the flag whenever its list may be incomplete.

**Failed attempts:** None.

**Cost:** Retiring a majority of the registrars on three hosts or more needs the flag.

**Test:** `RetirementEvidence.UnreadableNameIndexIsNoEvidenceAgainstAnUnreportedVolume`.
