#pragma once

#include "client/file_client.h"
#include "support/manual_scheduler.h"
#include "support/memory_store.h"

namespace fhv::file {

// One file tree on a MemoryStore, with no node, replication or deduplication, and a Client that serves it as "tree".
// It aborts if a command that fails with an errno value changes a file.
class LocalFileTree final : public Client {
 public:
  static constexpr VolumeId kVolume{7};

  explicit LocalFileTree(std::uint64_t quota_bytes = 0, Generation loss_generation = 0);

  Task<Result<std::shared_ptr<VolumeClient>>> open_volume(std::string name) override;
  Task<Result<std::shared_ptr<VolumeClient>>> open_volume_by_id(VolumeId volume) override;

  template <typename Request>
  FileResult<typename Request::Reply> execute(const Caller& caller, Request command, std::string_view payload = {}) {
    return scheduler.run_task(FileClient(volume_).execute(caller, std::move(command), Bytes::copy_from(payload)));
  }
  Result<IoReply> execute_raw(IoCall call) { return scheduler.run_task(volume_->execute(std::move(call))); }

  // Aborts unless the link counts, entry counts and parents agree with the entries, and every stored inode
  // is linked or retained for a session.
  void check_consistency();
  std::size_t count_keys(char type);

  ManualScheduler scheduler;
  MemoryStore store;

 private:
  std::shared_ptr<VolumeClient> volume_;
};

}  // namespace fhv::file
