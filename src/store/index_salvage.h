#pragma once

// Recovery from index damage that the parity does not cover. The readable entries are copied to a new database. Each
// copy that has lost entries gets a gap, so that it is not served until the other copy has supplied them.

#include "store/catalog.h"

namespace fhv::store {

// Replaces the index at `path` if Database has marked it as damaged, and completes an interrupted replacement. Fails,
// and changes nothing, if the checkpoint, a copy's state or a metadata value may be among the unreadable entries.
// Blocks.
Status salvage_index(const std::filesystem::path& path, const Layout& layout);

// For each copy, the first address at which it may lack entries.
using LostAddresses = std::map<CopyId, Address>;

// Corrects the summaries of the copies after a salvage. To be called between the load of the catalog and the replay.
Result<LostAddresses> load_salvage_result(ContentIndex& index, Catalog& catalog);
// To be called after the replay, whose records could remove the gaps.
Status add_salvage_gaps(const LostAddresses& lost_addresses, Catalog& catalog);

}  // namespace fhv::store
