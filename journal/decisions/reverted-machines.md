# What reverted machines can still hide

Three limits of the manual were examined again. This is an argument, and no alternative was built. Each has an expected failure in
`tests/known_bugs/test_reverted_machines.py`.

## Two reverted machines lose a write silently

Take two runs that are equal up to an image of both copies' machines. In one, a write is then acknowledged, and the machines are
reverted before any other host hears of it. In the other, they lose power at the image. Afterwards every disk and every process is in
the same state, and the second run must resume without an operator. So the first resumes too.

The only remedy is that a third host hears of each write before its acknowledgement. That makes a write wait for three hosts, so a
fleet of three stops while its witness is down, and [costs a third durable write](old-disks.md). It also only moves the limit to three
reverted machines. A counter in hardware that a revert does not restore would do, but a virtual machine's is reverted with it.

## An old generation serves again

The same argument holds for a generation change or a deletion, once every host that heard of it is reverted or unresponsive. Waiting
for every node after each restart would close the case of an unresponsive holder, but no volume would then resume while any host of the
fleet is down.

A disk that returns from the forgotten branch with a higher generation is followed, which erases what was written since the revival. That
part is not impossible. The members could compare branch points before they learn a configuration, and stop instead. It needs a state in
which an operator chooses between two histories, and a rule for an honest successor whose branch points were summarized. It is open, and
was not attempted.

## A deleted volume is listed again

If every record of the deletion is on an old disk, the nodes know that they have lost something, but not what: the same disks result if
the volume was written and not deleted. It must then be listed with lost writes, which is what happens.

If a majority of the registrars is intact, the name index does know that the name was removed. Hiding the volume for that reason was
rejected without a trial: it would keep its space and roles unseen, and deleting it would destroy a stopped volume's data whenever the
index is what has been reverted.
