# Expired bucket data and tombstones can stay allocated

**Status:** open.

**Found by:** a review of the documented limits.

**Symptom:** A gateway is restarted right after the delete of an object of 16 MiB, which is due after 4 s. 25 s later,
the empty bucket still has those bytes allocated. By the code, tombstones also stay while a volume fails over at
intervals below 30 s. That was not run, since their retention is 10 minutes.

**Cause:** Only a write frees a bucket's expired data, and only a gateway that has used the bucket sends one for that
purpose. `TombstoneSchedule::start_generation` waits 30 s after each failover, for the destination of an interrupted
move.

**Fix:** None was attempted. The first needs a timer on the owners of a bucket's shards. The space returns with the
bucket's next use, and with 30 s without a failover.

**Cost:** None.

**Test:** `k26.py` in `tests/known_bugs` shows the bucket's data.
