#pragma once

// A remote extent is a version of a byte range whose data has been offloaded to another volume. The store keeps its
// address there, which it does not interpret, and two stamps:
//
// - The version stamp is that of the write. It selects the layer, and orders the extent among the other versions.
// - The offload stamp is that of the mutation that made the version remote. Between equal version stamps the higher
//   offload stamp wins, so a remote extent replaces its own data, and never the reverse.
//
// A ChangeRange selects a remote extent by either stamp, and its Change::sequence is the offload stamp. A copy that has
// missed the offload receives it with that gap. One that has missed the write must receive it too: it would otherwise
// remove the tombstones above the version before the offload inserts it. A flattened range uses only the version stamp.

#include "store/store.h"

namespace fhv {

inline constexpr std::uint64_t kRemoteAddressLimit = 1ULL << 62;

// It does not depend on the extent's range, so clipping an operation needs no change to it.
struct RemoteDescriptor {
  std::uint64_t base = 0;  // The address of offset 0 of the object, modulo kRemoteAddressLimit.
  Sequence version_stamp = 0;

  RemoteExtent locate_range(ExtentRange range) const { return {range, (base + range.offset) % kRemoteAddressLimit}; }
};

inline bool is_remote_extent(const Operation& operation) { return operation.type == Operation::Type::remote_extent; }
// Precondition: 0 < version_stamp < 2^56. The operation's own stamp must not be below `version_stamp`.
Operation make_remote_operation(const RemoteExtent& extent, Sequence version_stamp);
bool has_valid_descriptor(const Operation& operation);
// Precondition: has_valid_descriptor(operation).
RemoteDescriptor decode_descriptor(const Operation& operation);
inline RemoteExtent get_remote_extent(const Operation& operation) {
  return decode_descriptor(operation).locate_range({operation.object, operation.offset, operation.length});
}
inline Sequence get_version_stamp(const Change& change) {
  return is_remote_extent(change.operation) ? decode_descriptor(change.operation).version_stamp : change.sequence;
}

std::unexpected<Error> make_remote_read_error(const ExtentRange& range);

// Joins `extent` to the last of `extents` if it continues both its range and its address.
void append_remote_extent(std::vector<RemoteExtent>& extents, const RemoteExtent& extent);

}  // namespace fhv
