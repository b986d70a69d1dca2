#include "store/packed_changes.h"

#include "base/metrics.h"
#include "store/frame_hash.h"
#include "store/payload_hasher.h"

namespace fhv {

PackedChanges pack_changes(ChangeBatch batch) {
  PackedChanges packed{std::move(batch)};
  for (auto& [sequence, operation] : packed.batch.changes) {
    if (operation.type != Operation::Type::write_extent) continue;
    operation.length = operation.data.size();
    packed.payload.push_back(std::exchange(operation.data, {}));
  }
  packed.payload_checksum = compute_payload_checksum(packed.payload);
  return packed;
}

ChangeBatch unpack_changes(PackedChanges changes) {
  const Bytes payload = Bytes::concatenate(changes.payload);
  std::size_t offset = 0;
  for (auto& [sequence, operation] : changes.batch.changes) {
    if (operation.type != Operation::Type::write_extent) continue;
    operation.data = payload.slice(offset, operation.length);
    offset += std::exchange(operation.length, 0);
  }
  return std::move(changes.batch);
}

Status check_payload_size(const ChangeBatch& batch, std::size_t size) {
  std::size_t remaining = size;
  bool is_valid = true;
  for (const auto& [sequence, operation] : batch.changes) {
    if (operation.type != Operation::Type::write_extent) continue;
    is_valid &= operation.data.empty() && operation.length <= remaining;
    remaining -= operation.length;
  }
  if (is_valid && remaining == 0) return {};
  return make_error(ErrorCode::io_error, "the lengths of {} changes do not match their payload of {} bytes",
                    batch.changes.size(), size);
}

std::uint64_t compute_payload_checksum(std::span<const Bytes> payload) {
  if (payload.size() == 1) return store::get_hash_functions().hash_bytes(payload[0].data(), payload[0].size());
  store::PayloadHasher hasher;
  for (const Bytes& part : payload) hasher.add_bytes(part.view());
  return hasher.take_checksum();
}

Status verify_payload_checksum(std::uint64_t expected, std::uint64_t actual) {
  if (expected == actual) return {};
  ++get_metric(MetricType::counter, "fhv_transfer_checksum_failures_total",
               "Batches that changed between the sender's store and this node's.");
  return make_error(ErrorCode::io_error, "a payload has checksum {:016x} instead of {:016x}", actual, expected);
}

}  // namespace fhv
