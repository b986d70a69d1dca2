# A volume behind a partition was `not_found`

**Status:** fixed.

**Found by:** model-run testing.

**Symptom:** A drain with `--allow-shared-rack` confined a volume to two of three racks. While the caller reached only the third,
`volume show` and `volume delete` answered `not_found`, and listings omitted the volume.

**Cause:** Without a readable name index, they assumed that every volume has records in three racks.

**Fix:** `NodeTable::can_prove_absence` is the one rule for lookups and listings. In a fleet with an index it counts hosts, not racks.

**Test:** `LostWitness.PartitionDoesNotProveAbsenceOfAVolumeThatADrainHasConfinedToTwoRacks`.
