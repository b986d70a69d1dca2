# Blocks that ext4 reserves for root absorb a node's reserve

**Status:** open.

**Found by:** model-run testing of the store.

**Symptom:** On ext4 with default options, an unprivileged node does not start once a root process has filled the file
system. No data is lost.

**Cause:** Root also takes ext4's reserved 5%. What the node releases counts towards those, and is not available to it.

**Fix:** None in the program, whose index creates files at each start. The kernel's `ext4_has_free_clusters` then grants
a block only to the file system's reserved user or group, or with `CAP_SYS_RESOURCE`. The packaged unit has no
capability, and a unit with that one has not been tried. The documents specify `mkfs.ext4 -m 0`, with which the node
starts. The error at the start names the reserved bytes and `tune2fs`.

**Failed attempts:** The unit was given `AmbientCapabilities=CAP_SYS_RESOURCE`, and that was taken back untested: the test machine lacks the capability, and
on such a host the unit would not start at all. A refusal to format would refuse every developer's default file system. The [ledger](../../decisions/space-ledger.md) does not bind other programs.

**Cost:** None.

**Test:** `test_open_bugs.py` in `tests/known_bugs`.
`test_unprivileged_node_starts_after_root_has_filled_*` tests the installation guide's options.
