# The CSI driver confirmed an unfinished clone

**Status:** fixed.

**Found by:** model-run testing of the CSI driver, with an outage during a clone.

**Symptom:** A repeated `CreateVolume` succeeded, and the returning nodes then cancelled the volume.

**Cause:** The driver took a claim of generation 0 for a volume.

**Fix:** Every call answers `UNAVAILABLE` for such a claim.

**Cost:** None.

**Test:** `test_unfinished_creation_is_not_reported_as_a_volume` in `tests/integration/test_csi.py`.
