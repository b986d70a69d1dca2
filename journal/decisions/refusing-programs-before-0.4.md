# Refusing programs before 0.4

**Problem.** An owner or gateway of 0.2 lets a closed connection's write land late, and registrars of 0.3 cannot list the name index. The fallbacks for
those programs touched about 40 files. They can go only if no such program ever takes part.

| option | result |
|---|---|
| Raise the wire version | 0.4 also sends version 1, so it would be refused too |
| Refuse in the server's hello | A hello has no text, so an old program would print "wire version 1 and the node version 1" |
| Accept the hello, and reject each request by the client's level | Chosen for old clients. Every release prints a rejection's message |
| Read the node's level from its status | Tenants may not ask for it, and every caller would have to remember to |
| Call a method of 0.4 once per connection, if the hello states no level | Chosen for old nodes. It costs a round trip, only to nodes of 0.4 |

The probe must carry the connection's channel, since the first request decides whether the node moves the connection to a bulk thread.

The simulator's released nodes were not deleted, but given the layouts of 0.4. They had been exempt from shards, snapshots and partial partitions, and no longer are.
`test_earlier_release_is_refused_in_both_directions_and_upgrades_offline` runs the real programs of 0.2.0 and 0.3.0.

## Programs of 0.4

They are refused in the same way, so the fallbacks for them are deleted too: unbatched polls, leases without a session, the owner's assembly of a read from
data shards, the tolerance of unknown methods of 0.5, and the checks that every node has 0.5. The simulator's released nodes have the layouts of 0.5.0,
which a program printed from that release's headers.

Those checks also failed while a node was unresponsive and no common level was recorded. Without them, a program of 0.4 that still talks to the 0.5
nodes of a half-upgraded fleet is not shut out by a feature's first use, so the upgrade to 0.5 must be complete first.

Whatever reads stored data of 0.4 stays. So do the positions of its fields in messages, which 0.5 sends.
