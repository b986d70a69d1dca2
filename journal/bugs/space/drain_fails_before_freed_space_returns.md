# A drain gives up before the space that it has freed returns

**Found by:** a test of the core, with nodes that were 68% full.

**Symptom:** A drain made room, and exited 1 with "no node has space" 5 s later. A rerun succeeded.

**Cause:** A store that is being written frees a deleted copy at its next checkpoint, up to 8 s later.

**Fix:** A drain that lacks space waits 20 s before it counts as blocked. The node does not report its unreclaimed bytes, which would be exact, so a store that takes longer still needs the rerun.

**Cost:** A drain whose space has really run out fails 15 s later.

**Test:** `DrainClearance.OutlastsTheDelayOfFreedSpace`.
