# Keeping a mount's renewals and releases apart from data

## Problem

Six scripts showed healthy mounts that lost their sessions, and dead ones that kept theirs. `RequestClass` exempted these commands from rate limits, but they
shared three other resources with data: the client's request slots, the owner's space check, and the running bytes of a connection. Tenants can send them, so each exemption needs a bound.

The options below were compared by reasoning. Only the chosen ones were built.

## Slots

| option | result |
|---|---|
| More slots for renewals | Owners refuse a slot from 4,096 on |
| A lower `max_background` in the kernel | It leaves threads, unlocks and `RenewBlob` |
| Shares by class alone | A recall needs writebacks, which are data, as the waiting acquisitions are |
| **Shares by class, and a lower limit for a mount's acquisitions** | **Chosen** |

## Space

| option | result |
|---|---|
| A higher `kKeyAllowance` | Only moves the threshold: one page of orphans can have 256 records of 256 holders |
| Exempt each mutation that is not `RequestClass::data` | Unbounded: that includes snapshot commands, and the stored result of any client id |
| **A charge per record** | **Chosen.** Stored results are charged as before, and the whole mutation still stops once the reserve is exhausted |

| bound | value |
|---|---|
| Inodes that a tree's sessions may store without free space | 16,384, which is 147 KiB with the longest numbers. 512 full records would be 4.5 MiB, above the smallest reserve |
| Records that one command rewrites | It stops after 64 KiB, and the next one continues |
| Uncharged values in a mutation that uses the reserve | 256 KiB, half of the least overdraft |

What remains: on a file system that another program has filled, renewals use up the reserve over time, and those with many open files do so faster. All renewals
are then refused alike, so no session ends.

## Running bytes

A write that has run needs its payload no more, but the connection counts it until the reply. Refusing it is impossible by then. The protocol already lets an owner
answer with pending updates when its generation ends, so it does that beyond 16 MiB per tree. A fixed share per tree would not bound the node's total. With half of what the
other trees leave, the first five blocked trees get 56, 28, 14, 7 and 3.5 MiB.

## Speed

One process overwrites a file on a mount. The table has calls per second, as the median and range of 7 alternating bursts of 0.4 s, on a 32-core machine with a load average of 50.
The differences are within that noise.

| write | before | after |
|---|---|---|
| 4 KiB | 1,188 (605–2,000) | 1,269 (677–2,175) |
| 1 MiB | 236 (202–247) | 214 (192–261) |
