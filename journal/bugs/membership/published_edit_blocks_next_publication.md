# A published edit was kept as unpublished, and blocked the next publication

**Status:** fixed.

**Found by:** model-run testing of the operator's commands, on real processes.

**Symptom:** An operator inserted a node beside the others of its rack. `cluster publish` succeeded, but wrote `cluster.toml.unpublished`, so every later publication was refused.

**Cause:** A published version appends new nodes, and the file was compared with it in order.

**Fix:** The digest and that comparison ignore the order.

**Test:** `test_published_edit_is_not_kept_whatever_the_order_of_its_nodes`.
