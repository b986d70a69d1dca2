# One large copy blocked a drain

**Status:** fixed.

**Found by:** a model-run stress test.

**Symptom:** The nodes were 60% to 71% full, and one whole volume took 40% of a node. Its drain was refused with `no_space`.

**Cause:** The admission and the planner placed each copy on the nodes as they were.

**Fix:** Both try the nodes that lack the fewest bytes, and move smaller copies off the first that can be cleared, largest first.
Copies that are leaving, or are not deleted yet, count as gone, so later passes and other orchestrators choose the same node without any stored state.
The search has one level, evicts no volume with a draining member, and tries eight nodes.

**Cost:** The evicted bytes, and the large move starts only after them.

**Test:** `DrainClearance`.
