# An owner's crash with a full witness stops all I/O

**Status:** fixed in 0.5.0.

**Found by:** model-run testing of ownership and NBD.

**Symptom:** Without a spare, the owner crashes within a second of large writes, and another program has filled the
witness's file system. The volume refuses even reads, until the witness has space or the owner returns.

**Cause:** The surviving mirror serves only once the new one has logged its tail. That exceeds the witness's reserve,
which has a sixty-fourth of the stored data, from 4 to 128 MiB.

**Fix:** While the witness may be full, a commit awaits the mirror's [confirmation](../../decisions/space-ledger.md#the-tail-of-a-failover), so a surviving mirror can discard the rest (R34).
Version 0.4.0 had a part of this. The witness learns of a commit from the owner within about 10 ms, or from a waiting client. In a failover to a
full witness, a mirror that has not restarted applies its tail up to that sequence, as after a commit notice (R9). The new
mirror receives that part with the old data. A large tail that is uncommitted or unreported still stopped I/O.

**Failed attempts:** The [discard by an owner](failover_to_full_witness_stops_io.md) did not apply: a mirror could not
tell which part of the remaining tail was acknowledged. Serving the tail from one disk would show writes that a single further
fault can take back.

**Cost:** A round trip per commit in that state.

**Test:** `StalledFailover.MirrorServesACommittedTailThatAFullWitnessCannotLog`, and `OwnerCrashWithFullWitness`.
