# The package did not install beside an existing group

**Status:** fixed.

**Found by:** model-run testing of the operator's tools.

**Symptom:** `postinst` failed on a host that had the group `fhv`, but not the user.

**Cause:** It always asked `useradd` to create the group.

**Fix:** It creates each only if it is missing. `prerm` now also names the package's units, since its pattern matched an
operator's own.

**Cost:** None.

**Test:** The case "existing group" of `test_package_installs_upgrades_and_keeps_data_on_purge`.
