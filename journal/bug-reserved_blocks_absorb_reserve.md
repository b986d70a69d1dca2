# Blocks that ext4 reserves for root absorb a node's reserve

**Status:** open.

**Found by:** model-run testing of the store.

**Symptom:** On ext4 with default options, an unprivileged node does not start once a root process has filled the file
system. No data is lost.

**Cause:** Root also takes ext4's reserved 5%. What the node releases counts towards those, and is not available to it.

**Fix:** None in the program. The index creates files at each start, and no block that the node frees returns to it. The
documents now specify `mkfs.ext4 -m 0`, with which the node starts.

**Test:** None.
