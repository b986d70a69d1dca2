# A reverted NFS client gets old replies for new calls

**Status:** a [documented limit](../../../docs/reference/nfs.md#limits-of-nfsv3-and-of-linuxs-client), which no server can remove.

**Found by:** a review of the documented limits.

**Symptom:** A client restarts without mounting, as a VM that is reverted to a saved state does, and repeats the
transaction id and the contents of a change of the last day. If that happens in the connection's first 65,536 calls,
it gets the stored reply, and the change has no effect. If [that reply was evicted](evicted_nfs_call_runs_twice.md), it gets an error.

**Cause:** NFSv3 identifies a call only by its transaction id, and has no client incarnation.

**Fix:** None exists in the gateway. Take two histories in which a client's call X runs, its connection ends, and
another client then overwrites the result. In the first, the reply was lost and the client resends X. In the second, the
client is reverted to the moment before X, and sends it anew. The gateway receives the same bytes from the same address
at the same times. X must not run in the first history, and must run in the second. A protocol with sessions is needed,
as `fhv mount` has.

**Failed attempts:** An age limit of 2 minutes for WRITE, which lost acknowledged writes after a longer outage
([K2](k2_nfs_write_runs_twice.md)). Taking calls as new after 5 idle seconds lost writes too.
Two more were rejected unbuilt: an error for an old match would fail ordinary
resends after such an outage, and a TCP acknowledgement of the reply proves no receipt behind a proxy.

**Cost:** The fix of K2 widened this bug for WRITE from 2 minutes to a day. That of
[late resends](outage_after_reconnect_repeats_nfs_write.md) widened it from 4,096 calls or 5 idle seconds.

**Test:** `test_nfs_limits.py` in `tests/known_bugs` shows it. `test_resent_calls_run_once_across_a_move_and_another_gateway` in
`tests/integration/test_nfs.py` sends the same bytes, and requires the stored replies.
