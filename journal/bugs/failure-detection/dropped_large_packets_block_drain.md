# A drain did not end if one destination had a wrong MTU

**Status:** fixed.

**Found by:** model-run testing of network faults.

**Symptom:** One node's connections dropped packets above 1,500 bytes. After 180 s `fhv drain` still waited for two moves to it,
although other nodes qualified.

**Cause:** Subscriptions and status requests are small, so the destination never counted as cut off from the owner.

**Fix:** Once a move has been idle for 10 s, the reconciler sends its destination a probe of 9 KiB. The move counts as cut off if
that is unanswered for 30 s, the move stays idle, the destination keeps answering status requests, and the owner answers such a
probe before and after. Idleness alone would abort paused, rate-limited and [congested](../moves/congested_link_aborts_moves.md) moves.

**Failed attempts:** At first a planner avoided the destination only if it still saw the move. With a command and an orchestrator
both planning, the drain took 89 and 131 s. Each now avoids a node that fails its own check, and four runs took about 50 s.

**Cost:** Two such probes per 12 s and destination of an idle move. They test the path from the planning process. A fault only
between two nodes is therefore missed, and one only between that process and the destination aborts an idle planned move. If no
other node qualifies, the drain can choose the same destination again.

**Test:** `SlowDrain.ReplansAMoveWhoseDestinationDropsLargePackets`. `KeepsAnIdleMoveOnASlowLink` and
`KeepsAnIdleMoveIfOnlyTheCommandDropsLargePackets` cover needless aborts.
