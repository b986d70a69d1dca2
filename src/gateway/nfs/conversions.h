#pragma once

// Conversions between the file tree's types and those of RFC 1813.

#include "base/ids.h"
#include "gateway/nfs/xdr.h"
#include "volume/file/commands.h"

namespace fhv::file {

// errno values for the statuses that have no counterpart in a file command.
inline constexpr int kBadHandle = EBADF;
inline constexpr int kBadType = EPROTOTYPE;
inline constexpr int kReplyTooSmall = EMSGSIZE;

nfsstat3 convert_error_number(int error_number);
fattr3 make_fattr(VolumeId volume, const Attributes& attributes);
inline post_op_attr make_post_op_attr(VolumeId volume, const Attributes& attributes) {
  return {TRUE, {make_fattr(volume, attributes)}};
}
// Without the previous attributes, Linux takes another client's change to a file for part of its own write.
wcc_data make_wcc_data(VolumeId volume, const std::vector<PreviousAttributes>& previous, const Attributes& attributes);

Timestamp convert_nfs_time(nfstime3 time);
AttributeChanges convert_sattr(const sattr3& attributes);
// Returns the S_IFMT bits, or 0 for an unknown type.
std::uint32_t convert_file_type(unsigned type);

}  // namespace fhv::file
