#include "replication/transfer/record.h"

#include <cstring>

#include "store/packed_changes.h"

namespace fhv {

Result<Bytes> read_record(const PayloadReader& payload, const FetchFragmentRequest& request) {
  Bytes record = Bytes::allocate(request.length + kRecordTrailerSize);
  const Bytes data = record.slice(0, request.length);
  if (!payload.read_bytes(request.offset, {data.mutable_data(), data.size()})) {
    return make_error(ErrorCode::corrupt, "the {} bytes at offset {} of pull {:016x} are damaged or were reclaimed",
                      request.length, request.offset, request.staged_id);
  }
  const std::uint64_t trailer = compute_payload_checksum({&data, 1}) ^ (request.staged_id + request.offset);
  std::memcpy(record.mutable_data() + data.size(), &trailer, sizeof trailer);
  return record;
}

std::uint64_t take_record_checksum(Bytes& record, const FetchFragmentRequest& request) {
  std::uint64_t trailer = 0;
  std::memcpy(&trailer, record.data() + request.length, sizeof trailer);
  record = record.slice(0, request.length);
  return trailer ^ (request.staged_id + request.offset);
}

}  // namespace fhv
