# Compiler, coroutines and encoding

The node's code has to run unchanged under a deterministic simulation, and to build in minutes on two cores.

## Coroutines

Boost.Asio's coroutines were the first plan. They tie time and sockets to its executor, and the simulation needs to freeze
one process's clock and to destroy all its tasks at any suspension point. `src/io` has a small scheduler instead, with one
waiting primitive that unlinks itself on destruction. Cancellation is then destruction of the frame. That also gave the node
its main invariant: installing a generation destroys every task of the previous one, so no task checks whether the
configuration has changed under it.

## Compiler

Clang 19 rather than g++ 12. g++ 12 has a reported defect with aggregate temporaries inside `co_await` expressions (GCC bug
99576), which is how every request here is written. That was avoided, not reproduced. Clang 19 was needed anyway for
clang-tidy and libFuzzer.

## Encoding

Messages and records are plain structs, encoded by visiting their fields. Protocol Buffers would copy each 4 KiB payload
into and out of a string, and would add a second definition of every type.

The first version used Boost.PFR and header-only fmt. A test file that instantiated eight message types took 13.3 s to
compile. With fmt compiled once and fields visited by structured bindings it took 8.7 s; the two changes were not timed
apart.

## One thread per node

The first design had a thread per core. A node has one event loop, with worker threads only for RocksDB and blocking calls.
One log then orders records and data for all volumes, which is what lets a vote cover every write before it, and a crash
keep a prefix. The cost is that a node's throughput does not grow with its cores. A host with several disks runs a node per
disk.
