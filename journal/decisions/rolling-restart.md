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
