# An edit of a cluster.toml that 0.5 had written was lost

**Status:** fixed once a command or a node has started on the file's version.

**Found by:** model-run testing of the operator's commands, with the program of 0.5.0.

**Symptom:** After an upgrade, an operator edited the file, and another host published a version. The next command replaced the edit, and `cluster publish` exited 0 without it.

**Cause:** Such a file has no digest until a later version replaces it, which can be months after the upgrade.

**Fix:** A command or a starting node that finds no digest appends that of the published nodes, if the file has the latest version. An edit that is already in the file then differs from it.

**What remains:** If the next version precedes every such start, nothing can tell an edit from that version's change, since no node keeps earlier versions. Treating every such file as
edited would refuse a publication on each host whose file is merely outdated.

**Cost:** One download of the inventory per directory.

**Test:** `test_file_without_a_digest_gets_one_and_keeps_its_edit`.
