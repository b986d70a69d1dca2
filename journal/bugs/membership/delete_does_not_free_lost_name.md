# `volume delete` freed a lost name only with `--force`

**Status:** fixed.

**Found by:** model-run testing of the operator's tools.

**Symptom:** The documented remedy for the name of an erased volume gave `not_found`.

**Cause:** The check for open clients returned its lookup error first.

**Fix:** That error now leads to the release of the name.

**Cost:** None.

**Test:** `DeadHost.PlainDeletionFreesTheNameOfAnErasedVolume`.
The original script's new disk is now refused until `fhv attachment reset`, since a [client of the lost one](../nbd/lost_disk_name_not_reserved.md)
may reconnect.
