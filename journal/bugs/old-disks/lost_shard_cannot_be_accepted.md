# `accept-loss` could not resume a shard whose two disks were lost

**Status:** fixed.

**Found by:** model-run testing of the connectors.

**Symptom:** Both copies of one shard were retired. The disk's `attachment take` then failed for good, and gets of the
bucket's lost objects answered 503.

**Cause:** Only a copy proposed a successor. The witness alone could only delete the shard.

**Fix:** `accept-loss` makes the witness the owner of a generation in which it is the last member, and lacks every mutation. It
first needs what a lone copy needs: the `--powered-off` of the retirement, and an answer without a later generation from every node.
The shard then fails over to a spare, and stops and accepts its loss like one with two rolled-back disks, which also restores its
fence. A volume that has lost its root, or all three members of a shard, is lost as before, and the refusal names the remedy.

**Failed attempts:** A new, empty shard was rejected unbuilt: the ids of a shard group derive from one seed, on which open
clients rely.

**Cost:** None.

**Test:** `LostShard.*`, and `retired=2 unresponsive unlisted` in `model_test`, in which the witness now continues too.
