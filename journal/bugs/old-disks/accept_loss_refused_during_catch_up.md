# `accept-loss` was refused just after a retirement

**Status:** fixed.

**Found by:** model-run testing of the operator's tools.

**Symptom:** A shard's copies were lost and its witness had restarted. Just after `fhv node retire`, the command was refused
with the state `catching_up`.

**Cause:** The witness ends its catch-up a few seconds after the retirement, and `restart_lost_shards` took the first refusal
as final.

**Fix:** It repeats the request for up to 30 s.

**Failed attempts:** None.

**Cost:** None.

**Test:** `LostShard.AcceptLossAwaitsTheCatchUpOfARestartedWitness`.
