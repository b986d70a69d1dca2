# Plain `node retire` destroyed a volume whose two copies served behind a partition

**Status:** fixed.

**Found by:** model-run testing of retirement.

**Symptom:** Without any option, `fhv node retire` banned an owner and a mirror that were only cut off. Both stopped
permanently after the partition, and the volume was lost although its disks were intact.

**Cause:** `plan_retirement` required assertions only if one copy would continue alone.

**Fix:** It also requires `--powered-off` if it lists a volume with no surviving copy. A volume that neither an answering
node nor a readable name index shows is not listed, and so not protected.

**Cost:** The retirement of a volume's last copy needs that option.

**Test:** `RetirementEvidence.BothCopiesAreRetiredOnlyIfPoweredOff` and `VolumeThatNoNodeReportsIsProtectedAndListed`.
