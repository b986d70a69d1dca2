# The order of a restarted node's catch-ups

## Problem

On 100 hosts of 2 vCPUs, a rack returned from a power loss of 35 s. Requests that arrived in the next seconds took up to 9.9 s, which is longer than
any during the outage. They were for volumes that had been idle and so had not failed over. Each restarted host began the catch-ups of its
1,460 records at once, opened or accepted 5,000 connections, and was saturated for 10 s. A volume with a waiting client had no priority.

## Options

| option | result |
|---|---|
| Queue catch-ups with the node's other admitted work | Not built. Tenants shrink that window to two operations a second, and a member cannot vote before its catch-up |
| A fixed window of eight, which a client's poll or a member's request bypasses | Chosen. In the simulator, the last of 400 volumes on a slow CPU serves within 1 s instead of 26 s. On 100 hosts the longest request fell only to 7.0 s |
| Fail over from a restarted copy that is slow | Not built. The restarted node may win the volume before the client arrives, and the client then waits for its handshake |
| [Fail idle volumes over during a long outage](failure-detection.md#a-silent-rack) | Chosen too. The longest request fell to 3.1 s. With 20 nodes on each host it was 13.8 s, and 56 volumes exceeded 3 s. Probably their other nodes had had no request for that rack, and so had never checked it |
| Also, a node with a silent peer asks its keepers to check that rack | Chosen. On 40 hosts without it, first verdicts still took 2.2 s after 18 s of outage. In the simulator, one verdict now leads to the failover of every idle volume of the rack. The check begins with echoes, so a healthy rack gets no connections |
| Also, a saturated host postpones the return of its roles, in random pauses, for 30 to 45 s | Chosen. With 4,000 nodes and without it, the longest request at the return was 7.0 s. The traced ones followed a return's handoff to a host that had been saturated for 12 s, and stayed so for 25 s |

The wrong guess was that the node's own catch-ups were the load. A host also accepts about 3,000 connections from the peers and gateways that
have waited for it, at 1,000 a second. The connection that a waiting client needs is in that queue, and no order on the node can tell it from the others.

A catch-up leaves the window when a member does not answer, or after 1 s, so missing hosts do not hold up the rest.
