# Publishing a pinned file stopped the fleet

**Status:** fixed.

**Found by:** model-run testing of the operator's tools.

**Symptom:** `cluster publish` on a workstation with tunnel addresses gave 127.0.0.1 to every node, and all I/O stopped.

**Cause:** Neither `publish` nor `join-token`, which copies addresses too, looked at `pinned`.

**Fix:** Both refuse such a file.

**Cost:** None.

**Test:** `test_outdated_and_pinned_files`.
