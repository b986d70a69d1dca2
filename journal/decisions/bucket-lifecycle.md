# The cost of lifecycle rules

## Problem

Rules must expire objects in a bucket of 100 million without slowing its requests, whichever gateways run.

## Options

Only the last was built.

| option | cost |
|---|---|
| An index by due time | A further record for every put, and a rebuild for every change of the rules |
| The gateway lists and deletes | Every record crosses the network, and tags need a read each. A condition must guard each deletion |
| A daily pass on each range's owner, in bounded steps that a gateway sends | It reads every record under the rules' prefixes once a day |

Due times are midnights, so a daily pass is exact. The range stores the cursor and a lease for one runner, so further gateways add no work.
