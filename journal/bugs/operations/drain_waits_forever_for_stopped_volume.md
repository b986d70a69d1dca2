# A drain waited for a stopped volume without end

**Status:** fixed.

**Found by:** model-run testing of drains, on real processes.

**Symptom:** The drain of a node with a `STOPPED` volume printed "its owner is not complete yet", whose remedy is to wait.

**Cause:** The planner took the gap of the lost writes for a backfill.

**Fix:** Lost writes are a permanent cause with their own text, so the command exits 1 and the API reports `blocked`.

**Cost:** None.

**Test:** `DrainedDuties.DrainOfAStoppedVolumeFailsWithItsCause`.
