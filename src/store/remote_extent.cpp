#include "store/remote_extent.h"

#include <boost/endian/conversion.hpp>

#include "base/log.h"

namespace fhv {
namespace {

// Part of the stored and the wire format. Both numbers are big endian. Together they fit a string's inline buffer.
constexpr std::size_t kBaseSize = 8, kVersionStampSize = 7;
// Keeps the first byte from being kReservedKeyPrefix.
constexpr std::uint64_t kBaseTag = 1ULL << 63;

const unsigned char* get_bytes(const std::string& key) { return reinterpret_cast<const unsigned char*>(key.data()); }

}  // namespace

Operation make_remote_operation(const RemoteExtent& extent, Sequence version_stamp) {
  FHV_CHECK(version_stamp > 0 && version_stamp >> 8 * kVersionStampSize == 0);
  const auto [object, offset, length] = extent.range;
  std::string key(kBaseSize + kVersionStampSize, '\0');
  auto* const bytes = reinterpret_cast<unsigned char*>(key.data());
  boost::endian::store_big_u64(bytes, kBaseTag | (extent.address - offset) % kRemoteAddressLimit);
  boost::endian::store_big_u56(bytes + kBaseSize, version_stamp);
  return {Operation::Type::remote_extent, std::move(key), object, offset, length};
}

bool has_valid_descriptor(const Operation& operation) {
  if (operation.key.size() != kBaseSize + kVersionStampSize || !operation.data.empty()) return false;
  const auto [base, version_stamp] = decode_descriptor(operation);
  return base < kRemoteAddressLimit && version_stamp > 0;
}

RemoteDescriptor decode_descriptor(const Operation& operation) {
  FHV_CHECK(operation.key.size() == kBaseSize + kVersionStampSize);
  return {boost::endian::load_big_u64(get_bytes(operation.key)) ^ kBaseTag,
          boost::endian::load_big_u56(get_bytes(operation.key) + kBaseSize)};
}

std::unexpected<Error> make_remote_read_error(const ExtentRange& range) {
  return make_error(ErrorCode::unsupported, "the {} bytes at offset {} of object {} are on a data shard", range.length,
                    range.offset, range.object);
}

void append_remote_extent(std::vector<RemoteExtent>& extents, const RemoteExtent& extent) {
  if (!extents.empty()) {
    auto& [range, address] = extents.back();
    if (range.object == extent.range.object && range.offset + range.length == extent.range.offset &&
        address + range.length == extent.address) {
      range.length += extent.range.length;
      return;
    }
  }
  extents.push_back(extent);
}

}  // namespace fhv
