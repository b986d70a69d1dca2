# What the transport sends after a timeout

## Problem

A call that timed out was forgotten by its caller and still executed by the node, so each retry added to that node's queue. A refused
connection was attempted again by every call, a silent node got four SYNs per attempt, and a disconnect erased what little backoff
there was. In the [collapse of a drain](drain-start-rate.md), the fleet opened up to 1,900 connections a second, and sent 15,000 lookups and reports.

## Options

| problem | option | judgement |
|---|---|---|
| Repeated attempts | Fail calls at once during a backoff | Rejected. Nodes read a quick failure as a crash, so a stored one would fail over a node that has returned |
| | Let calls wait for the next attempt | Chosen. The limits of 0.1 s and 1 s are low because a verdict takes 0.5 s and 1.75 s |
| Repeated calls | A token bucket of retries | Rejected. The transport cannot tell a retry from a new call, and any rate is wrong for some link |
| | A window in which a timed-out query stays until it is answered | Chosen. The node's own answers clock it, also those of a node of 0.4 |
| Expired calls | A deadline on the sender's clock | Rejected. It needs an estimate of each connection's clock offset |
| | The remaining timeout in the call id | Chosen. It misses the time in the socket, which the window bounds, and needs no new frame format |
| Priority | A time slice per pass for queries, and one for new connections | Chosen. Everything else stays on the path that it had |

TCP's retransmission timeout keeps its limit of 1 s. Retransmissions were 1 to 6% of the segments in the collapse, and a higher limit would
delay every connection after a partition. That was wrong for hosts with 15,000 connections, and the limit is [now 4 s](saturated-hosts.md#a-host-that-never-recovered).

## Results

These were not measured one by one on a fleet. `tests/unit/rpc/overload_test.cpp` shows each by itself: a node that answers nothing
receives at most 5 of 20 queries, and a caller that retries a refused connection for a second makes fewer than 120 attempts.

The simulator shares the window and the backoff, but not the node's time slices.
