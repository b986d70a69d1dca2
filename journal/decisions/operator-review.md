# What a new operator met

The manual was followed literally, with stock clients and mistyped input. No data path failed. The faults were in what the
program accepted or reported, and the tests had missed them because they only make correct requests.

| finding | why it was missed | change |
|---|---|---|
| The corruption alert never fired for a node's first corruption | Counters are registered at their first event, so `increase()` sees 1, 1, 1. The rule's test started the series at 0. | The rule compares with the value of an hour ago, or its absence. Registering the counters at start would have put the node's series on every gateway, since it is one binary, and still missed damage found during the start. |
| `--data-directory` on a non-empty directory made a new node | Only store files were looked for | Refused |
| `drain --cancel` on the wrong rack uncordoned it and reported success | Cancelling is idempotent | Refused, unless a move of an interrupted cancellation remains |
| The drain of a dead host showed "0 B of 0 B" while 700 MiB were copied | Backfills are not moves | They count as progress |
| Racks `A` and `a` were two failure domains | Any text is a rack | Refused |
| `fhv move` waited forever after a move to a dead node was aborted, and `fhv node maintenance` if its node died | Only the dead node was asked | The owner is asked too; a timeout of 10 s |
| `fhv rebalance` succeeded when no node answered | An empty plan is a finished one | It fails |
| A silent NFS connection held a slot for 6 minutes | The idle timeout also covered the first call | 10 s |
| Old and new nodes both called themselves 0.1.0, and no command showed a node's version | | `NodeStatus` carries it |

## Linking libfuse

libfuse is under the LGPL. Loading it with `dlopen` would satisfy the license with no condition on our source, but a mount
would then need a second package, and the binary is meant to need only glibc. It stays static, and the package's copyright
file states the conditions and the relinking command. That command was run with an edited `libfuse3.a`, whose edit appeared
in the binary.
