# After an accepted loss, a client's lost file became another file

**Status:** fixed.

**Found by:** model-run testing with Linux's NFS client.

**Symptom:** A client kept a file open whose creation was lost. After `accept-loss`, its writes went to a new file of another
client. 0.3.0 had it too.

**Cause:** An inode number is its creation's sequence. An acceptance skips only the sequences that a node knows to be lost,
and issues later ones again. Session ids, restore sequences and the order of unlinks had the same source.

**Fix:** All of them add 2^32 times the generation of the latest accepted loss, so they keep growing.

**Failed attempts:** None.

**Cost:** After an accepted loss, new inode numbers exceed 32 bits, which a 32-bit program without large-file support cannot
`stat`.

**Test:** `FileLossTest.InodesAndSessionsOfLostMutationsAreNeverReissued`.
