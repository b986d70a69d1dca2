# A partition and a retirement forked a volume in a small fleet

**Status:** fixed.

**Found by:** model-run testing of membership changes.

**Symptom:** Two cut-off members served without a recorder, and `node retire` let the third continue too.

**Cause:** A volume must survive the failure of a rack, so the recorder is optional if that rack has every candidate. No scan
can then tell a dead pair from a serving one.

**Fix:** The command evaluates the same condition, and refuses without `--powered-off`. It cannot read the pair's inventory,
so it counts only registrars as candidates, and a node counts the registrars that it knows even if its file lacks them. The
remaining cases of K21 are in docs/guarantees.md.

**Failed attempts:** A refused connection is not taken as proof of a stopped node, since a firewall can send one.

**Cost:** Small fleets need the flag. In a fleet of three hosts, a fourth registrar that was removed with `--force` holds up
failovers until it is retired.

**Test:** `RetirementEvidence.PairThatNeedsNoRecorderMustBePoweredOff` and
`RetirementEvidence.PairWithAnOldInventoryUsesARegistrarAsItsRecorder`. The original case's `retire` is now refused.
