# The rolling restart

## Problem

An upgrade of 600 hosts was a private loop around `node maintenance`, which took one host at a time, and nothing in it noticed a node
that had returned with the old version or without its disk.

## Choices

| question | choice | alternative |
|---|---|---|
| Who restarts a node | The operator's shell command | A request that makes the node execute itself again cannot reboot a host, and lets any operator's credential run a program on every node |
| Where the progress is stored | Nowhere: the nodes' maintenance flags and versions are the state | A file ties the restart to one machine, and can disagree with the fleet |
| The unit | A rack, or its hosts if it holds two members of a volume | Host by host always takes as many rounds as there are hosts; refusing such a rack would exclude fleets of two racks |
| What counts as a restart | A new boot id with the same node id | The command's exit status says nothing about a mistyped unit name, or about a disk that failed to mount |
| When to begin a rack | Every volume of the fleet is redundant | Checking only the rack's volumes, as `node maintenance` does, would keep going while a release breaks volumes elsewhere |

An unreachable node without roles does not stop it, since a large fleet always has one.

## One restart at a time

A second restart [took the first one's maintenance for an interrupted run](../bugs/operations/concurrent_restarts_stop_two_racks.md).

| option | result |
|---|---|
| Each maintenance stores its holder | Rejected unbuilt. It needs a lease anyway, or the repetition of a killed restart is refused for ever. And no maintenance exists between two racks, so two restarts can each begin one, and then both fail with two racks in maintenance |
| A lease on a majority of the nodes | One of two racks is no majority |
| A lease on every node | A round over 8,000 nodes with one frozen takes 18 s, which sets the lease's length |
| A lease on nine nodes that are spread over the racks, which any refusal denies | Built. It is in memory, since the nodes of the other racks outlast a restart |
| The lease ends with its connection | A reset connection would free it while the holder's command runs |

Two restarts hold it together only if one reaches none of the nodes that the other holds, or if those all run 0.5. A restart therefore also watches its
maintenance while its command runs, and kills the command when that ends. This covers `fhv node maintenance --end` too.

## Killing the command

| option | result |
|---|---|
| A process group of its own | `ssh` and `sudo` could no longer prompt on the terminal, and `timeout` leaves the group |
| `PR_SET_PDEATHSIG` | Reaches only the shell, and does nothing while the restart is frozen |
| A subreaper, which kills every orphan | It would kill the nodes that the command has started as daemons |
| A watchdog process, which walks the tree of descendants when its socket closes or is silent | Built |

A holder gives up 15 s after its last renewal, the watchdog after 10 s without a heartbeat, and SIGKILL follows 2 s later. Their sum is below the lease
of 30 s. Nothing on this machine can recall a request that has reached another one, such as a remote command without a terminal.

**Cost:** nine calls a second during a restart. The repetition of a killed restart waits for up to 30 s.
