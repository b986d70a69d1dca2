#pragma once

#include "node/leases/reader_leases.h"
#include "node/volume_table.h"

namespace fhv {

// Stores the readers' leases in the volumes that this node owns (volume/snapshot/readers.h). That takes one mutation
// per open and per close, and none in between.
class ReaderRecorder {
 public:
  explicit ReaderRecorder(VolumeTable& volumes) : volumes_(volumes) {}

  // As in LeaseSessionTable::ReaderObserver.
  void update_lease(const Lease& lease, const std::string& user_name, Instant end_time);
  void handle_install(VolumeId id) { notify_volume(id); }
  // Fails with `busy` if `volume` has a reader of `cut` whose lease this node has not seen ending.
  Task<Status> check_no_readers(Volume& volume, std::uint64_t cut);

 private:
  struct Worker {
    bool is_notified = true;
    Signal notified;
  };

  void notify_volume(VolumeId id);
  Task<> run_worker(VolumeId id, Worker& worker);
  // Yields the time of the next step, which is the maximum if only a notification requires one.
  Task<Result<Instant>> store_changes(VolumeId id, RequestId request_id);

  VolumeTable& volumes_;
  ReaderLeases leases_;
  std::map<VolumeId, Worker> workers_;
  ClientId client_id_;
  std::uint64_t last_request_number_ = 0;
  TaskScope scope_;
};

}  // namespace fhv
