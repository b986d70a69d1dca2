#pragma once

#include <set>

#include "client/file_client.h"
#include "simulation/modelled_volume.h"

namespace fhv::simulation {

// A file tree with mounts that pause beyond their sessions' timeouts, and with an NFS client (nfs_client.h). While a
// session lasts, its lock excludes the others, its cached pages are current, and its open files are not freed.
class SharedTree final : public ModelledVolume {
 public:
  using ModelledVolume::ModelledVolume;
  ~SharedTree() override { caller_->cancel_tasks(); }

  VolumeProperties get_properties() const override;

 private:
  struct Session;

  Task<> run_clients() override;
  Task<> compare_content() override;
  Task<> run_mount();
  Task<> run_renewals(Session& session);
  Task<> run_notices(Session& session);
  Task<> increment_counter(Session& session);
  Task<> cache_counter(Session& session);
  Task<> use_open_file(Session& session);
  Task<> remove_open_file(Session& session);
  Task<std::optional<std::uint64_t>> read_counter(Session& session);

  file::InodeNumber counter_inode_ = 0;
  std::set<std::uint64_t> written_values_{0};  // The acknowledged values of the counter.
  std::vector<Session*> sessions_;
  std::deque<std::string> removable_names_;  // Of files that some session has open.
  std::size_t file_count_ = 0;
};

}  // namespace fhv::simulation
