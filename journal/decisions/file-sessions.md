# File trees: sessions, locks and unlinked files

**Problem.** Locks and files that are unlinked while open must survive a move, so they belong in the volume. They must
also be released when a mount dies, and a mount that only froze must not write afterwards (F05).

**Fencing.** Every command of a mount names its session, and fails if the session's key is gone. A lock counts only while
that key exists. One deletion therefore fences the holder and frees its locks, in that order, with no scan.

**Expiry.** Comparing wall-clock times was the first idea. After a detach longer than the timeout, or a move to an owner
whose clock is ahead, the first mount to renew would then end all the others. Sessions use a service clock instead, which
each renewal advances by at most 3 s.

**After a fence.** Failing only I/O on the locked file, as NFSv4 does, is not enough: SQLite locks the database, but writes
and unlinks its journal. The whole mount fails reads and changes until the lost locks are released.

**Unlinked files.** Recording each open in the volume would make every open and close a durable write. Instead an unlink
retains the file for every session, and each renewal lists the session's open files. A report releases only files that
were unlinked before the previous renewal, since a later one may have been opened after the list was collected. An unlink
carries the caller's open files, so with one mount it frees the space at once.

Two races were found by reading the code, not by a test. A retry during a move can reorder an open before an unlink that
did not list the file, so such an open now waits for the unlinks in progress. And a file replaced by `rename` could vanish
between a lookup and the open or getattr of the same system call; Linux retries that only once, so replaced files are now
always retained until the next renewals. A test that replaces a file continuously under four readers passed before that
change too.

**NFS retries.** Linux repeats a call that got `NFS3ERR_JUKEBOX` as a new call, with a new transaction id. If the
refused call was itself a resend of one that had run, it would run twice. A stateless gateway cannot know which calls are
resends, but they arrive right after a reconnect, so changes in the first 5 s of a connection that has not mounted are
retried by the gateway and never refused.

The slot of a call was first the low 12 bits of its transaction id. Linux sends its counter without converting the byte
order (`xprt_alloc_xid`), so on x86 a slot was reused after 256 calls. The test client counted in network order and hid
that. Taking only the swapped id would have moved the fault to other clients, and one ring per address would let a busy
connection of an `nconnect` mount overwrite the slots of one that reconnects. The low 12 bits of both orders are used.

**Reused transaction ids.** A client that restarted with the same ids and wrote the same bytes got the stored reply, and
its write was dropped. The id and the contents cannot tell that from a resend; only the connection can.

| option | result |
|---|---|
| Keep all results for 2 minutes | Rejected: a restart takes less, and a resend after a longer outage would remove or rename twice |
| Add the source port to the id | Rejected: nothing obliges a client to reconnect from the same port, or to restart from another |
| Forget an address's results when it mounts | Rejected: clients share addresses, so one's mount would make another's resend run twice |
| Store the connection's id with the result | Rejected: an attempt that a frozen gateway delayed would not match the result of its own resend |
| Store the mutation's position. A call that is no resend ignores results from before its connection's first new mutation | **Chosen.** It costs one read per connection and tree, and no clock |

A call that is new can now run although a result exists, so a resend must not be taken for one. The 5 s therefore count
only the time in which the gateway waits for a call: with 64 calls pending during a move, it reads no further resends.
A restart that keeps its handles and does not mount stays ambiguous. There a WRITE, whose repetition gives the same reply,
matches a result for 2 minutes only.
