# `node skip` refused a node that answered with a new disk

**Status:** fixed.

**Found by:** model-run testing of power losses, on real processes.

**Symptom:** After a power loss, one node returned with an empty disk. `node skip` said that no volume waits for it, although some did.

**Cause:** It tested whether the name answers, before it looked for the members' ids.

**Fix:** It refuses only if no volume waits.

**Cost:** None.

**Test:** `MissingHost.SkipResumesTheVolumesOfANodeThatAnswersWithANewDisk`.
