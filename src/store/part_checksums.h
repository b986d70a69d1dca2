#pragma once

// Derives the checksums of the parts that an overwrite, a collection or the end of a batch has left of an extent. See
// journal/decisions/part-checksums.md.

#include "store/components.h"
#include "store/extent.h"

namespace fhv::store {

// Yields a checksum for each of `parts`, which must have a parent. It reads the parents and verifies them, so a part of
// an altered parent gets a checksum that its bytes do not match. The result is 0 if the parent is freed or unreadable,
// or is among the sparsest that would take the read beyond `max_bytes`. The parents are pinned when the task starts.
Task<std::vector<std::uint32_t>> compute_part_checksums(Components components, std::vector<Extent> parts,
                                                        std::uint64_t max_bytes, IoClass io_class);

}  // namespace fhv::store
