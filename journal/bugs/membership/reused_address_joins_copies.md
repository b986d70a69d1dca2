# A reused address put two members on one host

**Status:** fixed.

**Found by:** model-run testing of partitions, old disks and retirements.

**Symptom:** A failover chose a spare on the survivor's host, and a drain a witness on a copy's host.

**Cause:** The hosts were compared for the requested name, but the node that answered became the member.

**Fix:** The search for a spare, the choice of a witness and the query for a drain's limits ignore a reply with another
node's name.

**Cost:** None.

**Test:** `SharedHost.NodeAtTheAddressOfAnotherDoesNotBecomeTheSpare` and
`NodeAtTheAddressOfAnotherDoesNotBecomeTheWitness`.
In the original case with a witness, the drain now exits 1 and names the outdated `cluster.toml`. The members stay on three
hosts. The later failover waits for a recorder (R21) until that file is updated, since the only one has the reused address.
The original script's `retire` now needs `--powered-off`, since the survivor's backfill has not ended. It passes with that flag.
