#pragma once

// Reads that return what a damaged copy still holds.

#include "protocol/peer_messages.h"

namespace fhv {

// In the refusal of a pull whose range the copy does not cover, in every version.
inline constexpr std::string_view kLackedChangesText = "the source lacks changes";

// Like Store::list_changes, but stops before a damaged key. Fails with `corrupt` only if the range starts with damage.
Result<ChangeBatch> list_intact_changes(Store& store, VolumeId volume, const ChangeRange& range, std::size_t max_bytes);

// Like Store::read_changes, but stops before a damaged key, and returns each run of unreadable sectors as lose_extent.
Task<Result<ChangeBatch>> read_intact_changes(Store& store, VolumeId volume, ChangeRange range, std::size_t max_bytes);

inline bool is_lost_extent(const Change& change) { return change.operation.type == Operation::Type::lose_extent; }
// Returns the ranges of the lost extents among `changes`.
std::vector<AddressRange> list_lost_ranges(const std::vector<Change>& changes);
// Returns the parts of the keys and allocated extents of `changes` that lie outside `excluded`, without lost extents.
std::vector<Change> select_live_parts(const std::vector<Change>& changes, std::vector<AddressRange> excluded);
// Returns the versions of a key that `reply`, to a pull of `range`, has omitted.
std::optional<ChangeRange> find_omitted_range(const ChangeRange& range, const PullChangesReply& reply);
AddressRange make_address_range(const ExtentRange& range);
AddressRange get_address_range(const Operation& operation);
std::string describe_address(const Address& address);

}  // namespace fhv
