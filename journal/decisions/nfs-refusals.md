# How the NFS gateway refuses a change

## Problem

P5 requires a detached tree to refuse I/O, and NFSv3 has one retryable status, `NFS3ERR_JUKEBOX`. After it a client repeats the call
under a new transaction id. If the refused call was the resend of one that had run, the repeat runs again, since the tree's stored
results know only the first id. A gateway cannot tell a resend from a new call, and a detached tree cannot be asked.

Release 0.4 guessed. It never refused a change for 5 s of a connection's idle time, measured with TCP keepalive probes. After that it
remembered each refused call's id as an alias for the next call with equal contents. Five bugs stayed open, because a repeat and an
equal new call have the same bytes, and a second gateway has no alias.

## Options

| option | result |
|---|---|
| More rules for aliases | Each fixed one history and broke another; see the `*alias*` files of `bugs/nfs/` |
| Keep every change in the gateway until the tree is attached | Correct, but that is the queue which P5 forbids. `--retry-timeout` offers it |
| Discard the change and send nothing | Correct, but Linux resends only after its timeout of 60 s |
| Discard it and close the connection at once | During a long detach the client reconnects in a loop. Linux then waits 3 s before each connection, which stalls its other trees |
| NFSv4.1 sessions | They help only their own clients, and need a second protocol |
| **Discard it, and close the connection once the tree serves** | The client resends the same id, so the stored results decide |

## Measurements

Linux 6.1 in QEMU, one WRITE to a tree that is detached for 0 to 12 s, seven times, with a second tree on the same connection and no
`--retry-timeout`. One run of each version, on a loaded machine.

| | 0.4.0 | discarding |
|---|---|---|
| Transaction ids per WRITE | 2 to 4 | 1 |
| Its reply, after the attach | 3.1 to 5.1 s | 0.02 to 0.05 s |
| Longest pause of the other tree | 0.08 s | 0.09 s |

The histories of the five bugs all end correctly.

## Details that the first design lacked

- An attached tree can still refuse, as during a restore. So the gateway closes only after a read has succeeded.
- Moves in quick succession would meet Linux's 3 s. So a change in the first 5 s of a reconnection is retried in the gateway. This is
  now only an optimization, and uses plain elapsed time. The keepalive probes are deleted.
- A change that is refused to keep a shared connection readable is discarded too. The next connection would start with that tree's whole
  backlog, and not know that it is shared. It therefore inherits that fact from the connection that the gateway closed.
- A discarded call can wait while the client sends over 65,536 others, and be the first call of the next connection. A distant
  transaction id therefore proves a call new only after 65,536 calls on that connection, and no longer after 5 s.

## Cost

A `soft` mount can time out during a long detach. A refusal makes the client resend the calls in progress of all its trees. A client
that does not reconnect needs `--retry-timeout`.
