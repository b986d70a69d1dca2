#pragma once

// Empties the layer of a deleted snapshot. A version that the next snapshot sees moves to that one's layer, and the
// rest is freed. The time is proportional to the deleted layer alone.

#include "store/content_index.h"

namespace fhv::store {

// Merges a bounded part of layers.get_deleted_layer(), and returns true once that has no entries left.
Result<bool> run_layer_merge_step(ContentIndex& index, ContentSummary& head, Layers& layers);
// Loads what that step will read.
void prefetch_layer_merge_step(ContentIndex& index, const ContentSummary& head, const Layers& layers);

}  // namespace fhv::store
