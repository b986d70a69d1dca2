# After a retirement, one dead host stopped the creation of volumes

**Status:** fixed.

**Found by:** model-run testing of retirements.

**Symptom:** Three of seven hosts were retired, and a fourth died. `fhv volume create` failed with `the name index lacks a
majority of its registrars`, also with an orchestrator if that host died within `--grace` of the others.

**Cause:** Retired nodes count in the roster's size until a rebuild. `fhv node retire` started none, and an orchestrator
awaited a retired registrar for `--grace`, like an unresponsive one.

**Fix:** `retire` ends with the rebuild that a creator would run, if the other registrars have a quorum. An orchestrator no
longer awaits retired registrars. The rebuild itself is unchanged. [Two cases remain](retirement_keeps_registrars.md).

**Cost:** `retire` queries the fleet once more, which takes 2.5 s if a node is silent.

**Test:** `test_retire_replaces_the_registrars` in `tests/integration/test_volumes.py`, and
`NameIndex.RebuildAwaitsOnlyRegistrarsThatAreNotRetired`.
