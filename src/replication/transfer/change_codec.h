#pragma once

#include "store/store.h"

namespace fhv {

// Encodes a pull's changes for the wire. A batch of keys is compressed, because the framing of a Change and the common
// prefixes would otherwise take a third of the link (journal/decisions/file-layout.md). Extent data is never
// compressed.
ByteChain encode_changes(const std::vector<Change>& changes);
// About the size of `changes` without compression.
std::size_t estimate_plain_size(const std::vector<Change>& changes);
// Fails with `corrupt` if `input` is malformed.
Result<std::vector<Change>> decode_changes(const Bytes& input);

}  // namespace fhv
