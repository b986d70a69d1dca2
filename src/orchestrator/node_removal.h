#pragma once

#include "fleet/inventory_editor.h"

namespace fhv {

// Succeeds if the node `name` can leave the inventory, which cuts it off from its peers. Fails like prepare_erasure.
Task<Status> prepare_removal(Transport& transport, std::string name);

// Publishes `removal`, which removes the node `name`. A later editor can complete the edit of a stopped one, so the
// node is cordoned first, or drained if it is unresponsive, and that ends only through complete_pending_edit.
// Precondition: prepare_removal has succeeded.
Task<Result<PublishedInventory>> publish_removal(Transport& transport, std::string name, InventoryChange removal);

}  // namespace fhv
