#pragma once

// The commands of a block volume, carried in IoRequest::command. The disk is object 0.

#include <string>
#include <variant>
#include <vector>

#include "base/error.h"

namespace fhv::block {

inline constexpr std::size_t kMaxHolderLength = 255;
inline constexpr std::uint32_t kMaxExtentCount = 4096;

// Who may write (R11, F05). It is stored in the volume's keys, so it survives restarts, moves and failovers.
//
// Every writer attaches first, which raises `epoch`, and a modification takes effect only if it names the current
// epoch. A write that a dead gateway or an abandoned connection left in the network is therefore rejected. A live
// writer adopts the new epoch and resends, unless the holder has changed since it attached.
struct Attachment {
  std::uint32_t format_version = 1;
  std::uint64_t epoch = 0;
  std::string holder;              // The only writer admitted; empty if the volume is shared.
  std::uint64_t holder_epoch = 0;  // The epoch at which `holder` last changed.
};

// A holder name has 1 to kMaxHolderLength bytes.
Status validate_holder(std::string_view holder);

struct DiskDescription {
  std::uint64_t size_bytes = 0;
  Attachment attachment;
};

// Read-only. The result is a DiskDescription.
struct Describe {};

// The result is a DiskDescription. Its holder differs from `holder` if the command was rejected.
struct Attach {
  std::string holder;       // Empty requests shared access.
  bool takes_over = false;  // Replaces, or with an empty `holder` removes, another holder.
};

// Read-only. IoReply::data holds the bytes.
struct Read {
  std::uint64_t offset = 0;
  std::uint64_t length = 0;
};

// Writes IoRequest::data. The result is empty, or the current Attachment if `epoch` was rejected.
struct Write {
  std::uint64_t epoch = 0;
  std::uint64_t offset = 0;
};

// Deallocates a range, which then reads as zeros. It serves both trim and write-zeroes. The result is that of Write.
struct Zero {
  std::uint64_t epoch = 0;
  std::uint64_t offset = 0;
  std::uint64_t length = 0;
};

struct Extent {
  std::uint64_t length = 0;
  bool is_allocated = false;
};

// Read-only. The result is a std::vector<Extent> that describes a non-empty prefix of the range, in whole sectors
// except at the range's ends.
struct MapExtents {
  std::uint64_t offset = 0;
  std::uint64_t length = 0;
  std::uint32_t max_count = kMaxExtentCount;
};

using Command = std::variant<Describe, Attach, Read, Write, Zero, MapExtents>;

}  // namespace fhv::block
