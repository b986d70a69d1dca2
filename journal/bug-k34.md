# With an owner or a gateway of 0.2.0, an abandoned write can overwrite a later one

**Status:** open. It is fixed between NBD gateways of this release without `--exclusive`.

**Found by:** a review of the simulation's exemptions.

**Symptom:** While a volume's owner still runs 0.2.0, a write that is delayed after it left its gateway can take effect
after its client has closed the connection and written again.

**Cause:** That release ignores `IoRequest::base`, and its gateways send none.

**Fix:** At such an owner, a shared NBD writer raises the attachment epoch before each batch of writes. The owner then
rejects the delayed write, and its gateway resends it only if the connection is open. The bug remains for NFS and S3,
which have no such epoch; for gateways of 0.2.0; for a holder, whose `Attach` would claim a released disk again; and for
a connection's first writes after a failover or a move back to 0.2.0. It ends with the upgrade of the owner and the
gateway.

**Failed attempts:** Writing only with an epoch that the connection itself has raised costs a single writer nothing, but
four connections fenced each other for up to 5 s. Refusing writes to such an owner was rejected unbuilt: it would stop
every volume behind a restarted gateway until its owner's upgrade.

**Cost:** Only while an upgraded gateway uses an owner of 0.2.0: one more durable write for each batch, and concurrent
writers make each other resend. In one run of 5 s, four connections wrote at 28% of their former rate, and a 32 MiB
write waited until a continuous 4 KiB writer on another gateway had stopped. Upgrading the nodes first avoids this.

**Test:** `WriterRecordTest.SharedWriterFencesDelayedWritesAtAnOwnerThatIgnoresBases`. `k34.py` in `tests/known_bugs`
shows the case of a holder. `Workload::check_abandoned_writes` in the simulation covers the upgraded owners.
