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
