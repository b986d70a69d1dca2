# A gateway of 0.5 expired nothing in the range shards of upgraded nodes

**Status:** fixed.

**Found by:** model-run testing of a rolling upgrade.

**Symptom:** With upgraded nodes and a gateway of 0.5.0, lifecycle rules ran only in the root's range. No client saw an error.

**Cause:** Since [the fix for withdrawn rules](withdrawn_lifecycle_rule_deletes_after_outage.md), a range shard refuses a step without the
root's settings epoch, which 0.5 never sends.

**Fix:** The shard's owner reads the epoch from the root and adds it to such a step, unless the root is suspended or does not serve. That
read follows the gateway's time, as it does in a gateway of 0.6, so the step expires only what was due while its rules were in force.

Two options were not built. Accepting the step without an epoch brings back the withdrawn rules. A pass that the owner runs by itself lacks
the gateway's clock, one of the three that must agree on an expiration (R39).

**Cost:** A step of a 0.5 gateway on a range shard locates the root and reads its settings. Every I/O request takes one more lookup in the
node's table of volumes, and a range shard decodes a mutation of at most 48 bytes once more. Neither was timed.

**Test:** `tests/compatibility/test_previous_gateway_lifecycle.py`. In one further run, a rule was withdrawn while the shards were down, and
they returned after its due time while the root was paused: a gateway of 0.5 deleted nothing.
