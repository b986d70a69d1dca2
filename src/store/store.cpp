#include "store/store.h"

#include "base/try.h"
#include "store/packed_changes.h"
#include "store/payload_stream.h"

namespace fhv {
namespace {

Task<Status> await_merge(Result<Future<Done>> merge) {
  if (!merge) co_return std::unexpected(std::move(merge.error()));
  co_await *merge;
  co_return Status();
}

Task<Result<PackedChanges>> pack_read_changes(Future<Result<ChangeBatch>> read) {
  FHV_TRY_VALUE(co_return, batch, co_await read);
  co_return pack_changes(std::move(batch));
}

Task<Result<StreamedChanges>> stream_read_changes(Future<Result<ChangeBatch>> read, ExtentFilter filter) {
  FHV_TRY_VALUE(co_return, batch, co_await read);
  co_return stream_changes(std::move(batch), filter);
}

}  // namespace

Task<std::unique_ptr<IncomingPayload>> Store::open_payload(VolumeId volume, std::uint64_t /*size*/, IoClass io_class) {
  co_return create_buffered_payload(*this, volume, io_class);
}

Task<Result<StreamedChanges>> Store::read_streamed_changes(VolumeId volume, const ChangeRange& range,
                                                           std::size_t max_bytes, IoClass /*io_class*/,
                                                           ExtentFilter filter) {
  return stream_read_changes(read_changes(volume, range, max_bytes), std::move(filter));
}

Task<Status> Store::merge_packed_changes(VolumeId volume, PackedChanges changes, IoClass /*io_class*/) {
  Status status = check_payload_size(changes.batch, get_total_size(changes.payload));
  if (status) status = verify_payload_checksum(changes.payload_checksum, compute_payload_checksum(changes.payload));
  if (!status) return await_merge(std::unexpected(std::move(status.error())));
  if (changes.batch.snapshots) merge_snapshots(volume, *changes.batch.snapshots);
  return await_merge(merge(volume, unpack_changes(std::move(changes)).changes));
}

Task<Result<PackedChanges>> Store::read_packed_changes(VolumeId volume, const ChangeRange& range, std::size_t max_bytes,
                                                       IoClass /*io_class*/) {
  return pack_read_changes(read_changes(volume, range, max_bytes));
}

Future<Done> Store::run_background_job(std::move_only_function<void()> job) {
  job();
  return Future<Done>::make_ready({});
}

std::size_t get_payload_size(const Operation& operation) { return operation.key.size() + operation.data.size(); }

std::size_t get_payload_size(const std::vector<Operation>& operations) {
  std::size_t total = 0;
  for (const Operation& operation : operations) total += get_payload_size(operation);
  return total;
}

}  // namespace fhv
