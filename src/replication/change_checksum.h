#pragma once

// End-to-end checksums. The sender computes one as soon as its store has verified the data, and the receiver checks it
// in the step that hands the data to its own store. They also cover addresses and stamps, so no change can go missing.

#include "store/store.h"

namespace fhv {

// `range` is the one that was requested.
std::uint64_t compute_checksum(const ChangeRange& range, const ChangeBatch& batch);
std::uint64_t compute_checksum(const std::vector<Mutation>& mutations);
std::uint64_t compute_checksum(const std::vector<Change>& changes);

// Fails with `io_error` if the two differ.
Status verify_checksum(std::optional<std::uint64_t> expected, std::uint64_t actual, std::string_view sender_name);

}  // namespace fhv
