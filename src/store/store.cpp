#include "store/store.h"

#include "base/try.h"
#include "store/packed_changes.h"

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

}  // namespace

Task<Status> Store::merge_packed_changes(VolumeId volume, PackedChanges changes, IoClass /*io_class*/) {
  Status status = check_payload_size(changes);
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
