# A rack's loss during a drain, on separate hosts

## The question

On one machine, the fleet no longer collapses. But there the failed rack only gets SIGSTOP, so its kernel still acknowledges packets and accepts
connections, and a busy node borrows the CPUs of idle ones. Release 0.4.0 collapsed on 100 separate hosts at a load that one 32-core
machine survived. Does the fleet stay stable when each host has two CPUs of its own, and the failed rack drops every packet and then restarts?
The smallest cluster that answers this is the one that showed the collapse: 100 hosts with six nodes each.
