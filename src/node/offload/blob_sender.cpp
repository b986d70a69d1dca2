#include "node/offload/blob_sender.h"

#include <utility>

#include "base/try.h"
#include "client/data_shard_client.h"
#include "client/snapshot_client.h"
#include "node/offload/generation_task.h"
#include "replication/intact_changes.h"
#include "store/cached_reads.h"
#include "store/packed_changes.h"

namespace fhv {

Task<Result<PackedChanges>> BlobSender::read_versions(ChangeRange range) {
  Store& store = root_.get_node().store;
  const VolumeId volume = root_.get_configuration().volume;
  const auto start_read = [&] { return store.read_packed_changes(volume, range, kMaxOffloadedBytes, IoClass::drain); };
  Task<Result<PackedChanges>> read = co_await run_cached_read(store, start_read);
  Result<PackedChanges> packed = co_await read;
  if (packed || packed.error().code != ErrorCode::corrupt || root_.get_owner() == nullptr) co_return packed;
  FHV_TRY_VALUE(co_return, batch, co_await read_intact_changes(store, volume, range, kMaxOffloadedBytes));
  co_return pack_changes(std::move(batch));
}

// Yields the blob's offset in the shard.
Task<Result<std::uint64_t>> BlobSender::append_blob(const SendBlobRequest& request, Bytes blob) {
  FHV_TRY_VALUE(co_return, shard, co_await file::open_data_shard(root_client_, request.shard_index));
  IoCall call = snapshot::make_call(file::AppendBlob{request.min_offset});
  call.data = std::move(blob);
  FHV_TRY_VALUE(co_return, reply, co_await shard->execute(std::move(call)));
  co_return decode<file::AppendBlob::Reply>(reply.result);
}

Task<Result<SentBlob>> BlobSender::send_blob(SendBlobRequest request) {
  FHV_TRY_VALUE(co_return, packed, co_await read_versions(request.range));
  Bytes blob = Bytes::concatenate(std::exchange(packed.payload, {}));
  SentBlob sent{std::move(packed.batch.next), blob.size()};
  if (blob.empty()) co_return sent;
  const Result<std::uint64_t> offset = co_await append_blob(request, std::move(blob));
  if (!offset) {
    sent.shard_error = offset.error();
    co_return sent;
  }
  std::uint64_t address = file::make_address(request.shard_index, *offset);
  for (const auto& [stamp, operation] : packed.batch.changes) {
    if (operation.type != Operation::Type::write_extent) continue;
    sent.versions.push_back({{{operation.object, operation.offset, operation.length}, address}, stamp});
    address += operation.length;
  }
  co_return sent;
}

Future<Result<SentBlob>> BlobSender::serve_request(SendBlobRequest request) {
  const CopyState& copy = root_.get_copy();
  if (!copy.gaps.empty() || copy.applied < request.range.through)
    return Future<Result<SentBlob>>::make_ready(root_.refuse_in_state("offload"));
  return start_in_generation(root_, send_blob(std::move(request)), ErrorCode::unknown);
}

}  // namespace fhv
