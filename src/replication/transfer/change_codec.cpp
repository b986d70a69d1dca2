#include "replication/transfer/change_codec.h"

#include <lz4.h>

#include <algorithm>

#include "base/codec.h"

namespace fhv {
namespace {

// One LZ4 block.
struct CompressedChanges {
  std::uint32_t encoded_size = 0;
  Bytes block;
};

using Payload = std::variant<std::vector<Change>, CompressedChanges>;

}  // namespace

ByteChain encode_changes(const std::vector<Change>& changes) {
  const auto is_extent = [](const Change& change) { return change.operation.type == Operation::Type::write_extent; };
  if (std::ranges::any_of(changes, is_extent)) return encode_chain(Payload{changes});
  const Bytes encoded = encode(changes);
  const auto size = static_cast<int>(encoded.size());
  const Bytes block = Bytes::allocate(LZ4_compressBound(size));
  const int block_size = LZ4_compress_default(encoded.data(), block.mutable_data(), size, LZ4_compressBound(size));
  return encode_chain(Payload{CompressedChanges{static_cast<std::uint32_t>(size), block.slice(0, block_size)}});
}

std::size_t estimate_plain_size(const std::vector<Change>& changes) {
  constexpr std::size_t kFramingSize = 18;
  std::size_t size = 0;
  for (const Change& change : changes) size += kFramingSize + get_payload_size(change.operation);
  return size;
}

Result<std::vector<Change>> decode_changes(const Bytes& input) {
  Result<Payload> payload = decode<Payload>(input);
  if (!payload) return std::unexpected(std::move(payload.error()));
  if (auto* changes = std::get_if<std::vector<Change>>(&*payload)) return std::move(*changes);
  const auto& [size, block] = std::get<CompressedChanges>(*payload);
  if (size > 0 && size <= kMaxMutationSize) {
    const Bytes encoded = Bytes::allocate(size);
    const int count = LZ4_decompress_safe(block.data(), encoded.mutable_data(), static_cast<int>(block.size()),
                                          static_cast<int>(size));
    if (std::cmp_equal(count, size)) return decode<std::vector<Change>>(encoded);
  }
  return make_error(ErrorCode::corrupt, "an LZ4 block of {} bytes does not expand to {} bytes", block.size(), size);
}

}  // namespace fhv
