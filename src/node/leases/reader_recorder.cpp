#include "node/leases/reader_recorder.h"

#include "node/roles/owner_role.h"
#include "store/cached_reads.h"
#include "volume/snapshot/readers.h"

namespace fhv {
namespace {

constexpr std::size_t kMaxChangeCount = 64;  // Of one mutation.

}  // namespace

void ReaderRecorder::update_lease(const Lease& lease, const std::string& user_name, Instant end_time) {
  leases_.update_lease(lease, user_name, end_time);
  notify_volume(lease.volume);
}

void ReaderRecorder::notify_volume(VolumeId id) {
  if (leases_.get_entries(id).empty()) return;
  if (!client_id_) client_id_ = draw_id<ClientId>();
  const auto [entry, is_new] = workers_.try_emplace(id);
  entry->second.is_notified = true;
  entry->second.notified.notify_all();
  if (is_new) scope_.spawn(run_worker(id, entry->second));
}

Task<> ReaderRecorder::run_worker(VolumeId id, Worker& worker) {
  co_await defer_until_idle();  // The notifier may be in the middle of an update.
  for (Backoff backoff{1ms, 5s};;) {
    worker.is_notified = false;
    const Result<Instant> next_time = co_await store_changes(id, {client_id_, 0, ++last_request_number_});
    if (worker.is_notified) continue;
    if (next_time == Instant::max()) break;
    co_await worker.notified.wait_until(next_time ? *next_time : get_time() + backoff.draw_delay());
  }
  workers_.erase(id);
}

Task<Result<Instant>> ReaderRecorder::store_changes(VolumeId id, RequestId request_id) {
  const VolumeTable::Pin pin = volumes_.get_pin();
  Volume* const volume = volumes_.find_volume(id);
  if (volume == nullptr || volume->get_role() == Role::none || volume->get_configuration().is_deleted) {
    leases_.forget_volume(id);
    co_return Instant::max();
  }
  if (volume->get_role() != Role::owner) co_return Instant::max();
  if (volume->get_owner() == nullptr || !volume->get_owner()->is_serving()) co_return volume->refuse_in_state("serve");
  const std::shared_ptr<OwnerPipeline> pipeline = volume->get_owner()->get_pipeline();
  IoRequest request{.target = {id, volume->get_configuration().owner.id, volume->get_configuration().generation},
                    .client = request_id.client};
  request.request_id = request_id;
  Store& store = volume->get_node().store;
  Instant next_time;
  const auto list_changes = [&]() -> Result<snapshot::RecordReaders> {
    snapshot::RecordReaders command;
    next_time = Instant::max();
    for (const auto& [lease, entry] : leases_.get_entries(id)) {
      const snapshot::ReaderChange change{{entry.cut, lease, entry.user_name}, entry.end_time > get_time()};
      if (change.is_open) next_time = std::min(next_time, entry.end_time);
      FHV_TRY_VALUE(return, is_needed, snapshot::is_reader_change_needed(store, id, change));
      if (is_needed) command.changes.push_back(change);
      if (command.changes.size() == kMaxChangeCount) break;
    }
    return command;
  };
  FHV_TRY_VALUE(co_return, command, co_await run_cached_read(store, list_changes));
  if (command.changes.empty()) {
    leases_.forget_leases(id, /*before=*/std::min(next_time, get_time()));
    co_return next_time;
  }
  request.snapshot_command = snapshot::encode_command(command);
  FHV_TRY(co_return, co_await pipeline->execute(std::move(request)));
  co_return get_time();
}

Task<Status> ReaderRecorder::check_no_readers(Volume& volume, std::uint64_t cut) {
  Store& store = volume.get_node().store;
  const VolumeId id = volume.get_configuration().volume;
  const auto list_records = [&] { return snapshot::list_readers(store, id, cut, leases_.get_entries(id).size() + 1); };
  FHV_TRY_VALUE(co_return, readers, co_await run_cached_read(store, list_records));
  for (const snapshot::Reader& reader : readers) {
    if (leases_.has_ended(id, reader.lease)) continue;
    const std::string remedy =
        cut != 0 ? "resume it" : fmt::format("once it has stopped, run `fhv attachment reset {}`", volume.get_name());
    co_return make_error(ErrorCode::busy,
                         "a reader with the credential '{}' has not closed {}volume '{}', and may be frozen; {}",
                         reader.user_name, cut != 0 ? "this snapshot of " : "", volume.get_name(), remedy);
  }
  co_return Status();
}

}  // namespace fhv
