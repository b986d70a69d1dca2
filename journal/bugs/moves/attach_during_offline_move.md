# `attach` was accepted during an offline move

**Status:** fixed.

**Found by:** model-run testing of moves and failovers.

**Symptom:** The verb exited 0, and the offline move continued with I/O.

**Cause:** The owner checked only that the volume was detached.

**Fix:** `attach` and a swap are refused with `busy` during an offline move, also while a new owner waits for its
destination. `abort` ends the move in both cases.

**Cost:** None.

**Test:** `ConflictingVerbs.AttachIsRefusedDuringAnOfflineMove` and
`AttachIsRefusedDuringTheOfflineMoveOfADetachedVolume`.
