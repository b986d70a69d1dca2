# What reverted machines can still hide

The manual had four limits for machines that are reverted together. Two cannot be removed, and two are fixed as far as any disk knows.
`tests/known_bugs/test_reverted_machines.py` has the expected failures.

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

In general, let S be the hosts that have stored a deletion or a generation when it takes effect. The fleet must progress with some host down, so S is finite and
need not be all hosts. Revert S to an image from just before, and let the other hosts be silent or unaware. Every disk and process now equals that of a run in which S lost power
at the image, and that run must serve. A larger S only raises the number of machines that have to be reverted.

## A deleted volume is listed again

This was taken for impossible, since the same data disks result if the volume was written and not deleted. But the position file's disk is not among them, so a node now
[lists its deletions there](../bugs/old-disks/old_data_disks_list_deleted_volume.md).

| option | judgement |
|---|---|
| Hide or delete a volume that the name index lacks | It infers. It would destroy a stopped volume whenever the index is what has been reverted |
| Store deletions on the keepers | Nine more writes per deletion, and the keepers' data disks are restored with the same storage array |
| **A file beside the position file** | Chosen. It has the deletion's generation and time, so that every member restates the same one, and R46 can order it |

If the members are reverted with their system disks and only keepers notice, no remaining disk has the deletion. By the argument above the volume must then be listed, as stopped.

## A disk returns with a higher generation

The members followed it, which [erased the writes](../bugs/old-disks/forgotten_generation_erases_later_writes.md) since the revival. Two configurations prove a fork if their histories
differ in one generation, or if the later one lacks a branch point that no descendant can drop. So an honest successor is never refused, whatever it has summarized.

| question | answer | rejected |
|---|---|---|
| What happens at a fork | The revived branch goes on, as it already did if its generation was the higher | A stop with an operator's choice. It needs a state and a command, and then still a way to overtake |
| How it overtakes | By ordinary recovery ballots, one generation each | A jump: tails, shards and acceptors of 0.5 rely on consecutive numbers. A step down: clients and scans take the highest number |
| A revived branch without writes | It follows, as before, which recovers the forgotten writes | Always refusing, which would erase a current disk that an operator returns |
| The witness | It asks both copies, and follows only after them | Deciding by what it has heard: the model then leaves a copy with a write and no majority (`witness_follows_alone`) |
| A member of the other branch in a catch-up | It counts as an old disk without a vote | Waiting for it, which never ends after a power loss |
| Which branch is the revived one | One that runs in its listed boots; between equals, the later by the proposers' clocks | See below |

The first version ordered the branches by their clocks alone. It passed with real processes, and failed 20 of 42 simulated cases, because a simulated process starts with a clock that is up
to half an hour slow. A reverted virtual machine can have such a clock too. So the boots now decide wherever they can, which includes any single disk that returns to a running fleet.

### The operator decides

That version still erased writes. It erased the forgotten ones by design, also in the commonest case, a disk with no forgotten generation (R19). It erased the revived ones if both branches
served at once, if every member restarted with reverted clocks, and if the forgotten branch had lost the entry of the fork. Shards decided separately, and so mixed the histories.
All of these come from choosing a winner, which no record can justify. Now boots and clocks only choose who stops, and [never what is erased](../bugs/old-disks/returning_disk_erases_other_history.md).

| question | answer | rejected |
|---|---|---|
| Two written branches meet | The copy with the lower generation refuses, and reports. The other branch stops through `reported_loss`, which is durable, and which 0.5 decodes and obeys | Serving on, with the loser's copy set aside: it would serve although a node knows of lost writes (R18), and need a restore from that copy. A stop in memory, which a restart ends |
| What counts as a write | Any change in the copy's index since the common sequence, except a few listed keys | A flag that commands set: a copy of an object, which the cluster writes itself, had lacked it |
| How a loser learns of the decision | It stores the other branch's configuration before it reports, and follows a descendant that has accepted a loss since | Comparing the accepted generation with its own: numbers of two branches are unrelated, and the model loses a write (`any_acceptance_releases`). A field in the configuration, which 0.5 cannot decode |
| Keeping the branch that has no majority | Its copy writes the successors itself, with consecutive numbers, up to 8 above the other branch. If that races with a ballot, the result is another fork, which stops again | A step down or a jump, as above |
| A branch with many restarts | Every listed branch point keeps its history entry, at about 50 bytes each. Beyond 32, a copy that cannot prove its descent counts as written | More branch points, which only moves the limit. Asking the other members, which may be gone |
| Shards | A shard's copy never follows a fork by itself. The revived history then stays whole, and `--keep` refuses to change only some shards | Stopping all shards, which needs all of them to answer. Asking whether any is written, which a write can outdate |

Two wrong guesses showed in the simulated nodes. A branch's writes were counted from its own first generation, which missed those that it had made in the last common one: 40 of the cases erased the returning disk.
And branch points were trusted to locate the fork although one side had summarized the earlier ones, which erased the revived write with 32 or more restarts.

### What remains

| case | outcome | why |
|---|---|---|
| Both branches serve at once, on different nodes | Each serves until they meet, and a client can see shards of both | Neither can know of the other, by the argument above |
| Only some shards' members are reverted, unnoticed | Those shards serve older data beside the others | It is the silent loss above |
| The forgotten history has deleted the volume, every member restarts as its disk returns, and the clocks were reverted | The deletion is followed | The disks equal those of an operator's deletion after which two old disks return |
| A member runs 0.5 | It follows the higher generation, and as an owner it serves on | It has no check. The other nodes keep their copies |
