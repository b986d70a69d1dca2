# A retirement took an unreachable replacement for the retired node

**Status:** fixed.

**Found by:** model-run testing of membership changes.

**Symptom:** An outdated copy continued beside an owner that had reused the name of a retired node.

**Cause:** A vacant name was never counted as missed, although the nodes that answered had not heard of its replacement.

**Fix:** Before a copy continues alone, every unreachable node must be named in the command, also one that was retired
earlier.

**Failed attempts:** Trusting the vacancy if a majority of the registrars answers was rejected: a replacement can start
behind the partition.

**Cost:** Such a retirement must repeat the retired names that the inventory still lists.

**Test:** `RetirementEvidence.UnreachableReplacementOfARetiredNodeMustBeNamed`.
The original script's `retire` of a node with a copy now needs `--powered-off`. It passes with that flag.
