# An edit of a cluster.toml that 0.5 had written was lost

**Status:** fixed.

**Found by:** model-run testing of the operator's commands, with the program of 0.5.0.

**Symptom:** After an upgrade, an operator edited the file, and another host published a version. The next command replaced the edit, and `cluster publish` exited 0 without it.

**Cause:** Such a file has no digest until a later version replaces it, which can be months after the upgrade.

**Fix:** A command or a starting node that finds no digest appends that of the published nodes, if the file has the latest version. An edit that is already in the file then differs from it.

If the next version precedes every such start, nothing can tell an edit from that version's change, since no node keeps earlier versions. The file then counts as edited. The first fix
dropped it instead, to spare an outdated host a refusal, which traded a message for a lost edit.

**Cost:** One download of the inventory per directory. A host whose file of 0.5 is merely outdated must delete one copy before it can publish.

**Test:** `test_file_without_a_digest_gets_one_and_keeps_its_edit`, `test_edit_is_kept_if_a_later_version_precedes_the_first_digest`.
