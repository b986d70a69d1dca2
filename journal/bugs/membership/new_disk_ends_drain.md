# A drained node that starts with an empty disk gains roles

**Status:** fixed.

**Symptom:** Two dead nodes in different racks are drained. Both then start with empty disks, and a new volume gets both of its copies
there. Erasing the racks on the strength of the earlier drains loses that volume.

**Cause:** The peers store the drain of a stopped node only for its former disk. An empty disk is a new node without a cordon, and
placement prefers it because it has no roles.

**Fix:** A drain that the peers store covers every disk under its name, until an operator ends it. The documented replacement of a
dead disk is the same sequence followed by `fhv rebalance`, so that command ends the drains of new disks, and says so. So do
`node uncordon`, and a move or a creation that names the node.

**Rejected:** A cordon that only `node uncordon` ends breaks the procedures of 0.4.0. Using the new disk as a last resort still loses
volumes in a small fleet. Storing the drains of answering nodes on all peers [enlarges every status](../../decisions/erasure-decision.md), and 0.4.0
documents that such a node serves again once it is erased. Its drain therefore still ended with the disk that stored it, [until 0.6.0](erased_node_loses_cordon.md).

**Test:** `StoredDrain.NewDisksOfTwoRacksGainNoRoleFromCreationsFailoversOrRepairs`. The simulator reports any role of such a disk. If its
faults take the disk of a node that has answered the drain, it counts that as the node's erasure.
