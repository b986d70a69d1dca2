# A drain took a replacement for the retired node of its name

**Status:** fixed.

**Found by:** model-run testing of retirements and drains.

**Symptom:** The drain of a frozen replacement exited 0 although that node had the only copy of a sector.

**Cause:** A name counted as vacant until half of the nodes had heard from its new node, and the drain skipped every
check for a vacant name.

**Fix:** A name is in use once any node that took part in every retirement has heard from it, which a new node's
introduction now causes. A drain or a removal skips a vacant name only if every id that a record or a node knows under
it is banned.

**Cost:** One more request to each node when a retired node is drained or removed. If a node that missed the retirement
knows a further id under that name, `node retire` may have to be repeated.

**Test:** `Erasure.ReplacementOfARetiredNodeIsNotTakenAsErased`.
