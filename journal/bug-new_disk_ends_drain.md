# A drained node that starts with an empty disk gains roles

**Status:** open.

**Symptom:** Two dead nodes in different racks are drained. Both then start with empty disks, and a new volume gets both of its copies
there. Erasing the racks on the strength of the earlier drains loses that volume.

**Cause:** The peers store the drain of a stopped node only for its former disk. An empty disk is a new node without a cordon, and
placement prefers it because it has no roles.

**Fix:** None. The documented replacement of a dead host's disk is the same sequence, and expects the node to gain roles. The drain
would have to state whether it also covers later disks.

**Test:** `new_disk_ends_drain.py` in `tests/known_bugs`. The simulator counts such a node as `drains.roles_of_replaced_disks`, and
does not erase it.
