# An owner that receives only small packets is never failed over

**Status:** open.

**Found by:** model-run testing of the core under faults.

**Symptom:** Packets above 1,500 bytes to one node are dropped, as by a switch port with a wrong MTU. If that node is the owner,
large writes hang, and `fhv status` shows no risk. If it is the mirror, they resume after about 80 s. No data is lost.

**Cause:** Probes, echoes and ballots are small, so the node counts as responsive. Only the limit of ten failed streams replaces
a mirror.

**Fix:** None.

**Failed attempts:** Probes were padded to 9,000 bytes. The faulty owner was then replaced after 41 s. With a faulty mirror,
however, the owner's ballots waited behind its probe, so the mirror replaced the healthy owner, and the write was still
unanswered after 60 s. A padded probe needs a connection of its own, and its failure must exclude the node from a ballot that
it answers.

**Cost:** None.

**Test:** `dropped_large_packets_stop_io.py` in `tests/known_bugs`.
