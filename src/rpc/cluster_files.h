#pragma once

#include <atomic>

#include "io/watched_file.h"
#include "rpc/cluster.h"
#include "rpc/credential.h"
#include "rpc/published_inventory.h"

namespace fhv {

// A busy process notices a changed file within this time.
inline constexpr Duration kFileCheckInterval = 1s;

// The inventory and the credential of a cluster directory. They are checked for changes when they are used, so an idle
// process needs neither a timer nor an inotify instance, of which a user gets only 128 by default.
class ClusterFiles {
 public:
  // A server needs the administrator credential, and does not keep the node list.
  enum class Use : std::uint8_t { client, server };
  static Result<ClusterFiles> load(const std::filesystem::path& cluster_directory, Use use);

  // Rereads the files that changed, and returns true if any did. One that has become invalid is logged and ignored.
  bool refresh_files();
  // The same, at most once per kFileCheckInterval.
  bool refresh_files_if_due(Instant now) { return now >= next_check_time_ && refresh_files(); }

  // As in Transport. It also replaces cluster.toml if it may, and returns whether the inventory has changed.
  bool adopt_inventory(const PublishedInventory& published);

  const Inventory& get_inventory() const { return inventory_; }
  // A reload replaces the pointer, so comparing pointers detects a change.
  const std::shared_ptr<const Credential>& get_credential() const { return credential_; }
  ClusterFileDigests compute_digests() const;
  const NodeEntry* find_node(const std::string& name) const;
  bool requires_encryption(bool is_peer_local) const {
    return inventory_.encrypt && (!is_peer_local || inventory_.encrypt_loopback);
  }
  // As in Transport::require_node_level. The copies of this object, which other threads use, share the value.
  FeatureLevel get_min_node_level() const { return *min_node_level_; }
  void set_min_node_level(FeatureLevel level) { *min_node_level_ = level; }

 private:
  ClusterFiles(const std::filesystem::path& cluster_directory, Use use);
  Status reload_inventory();
  void apply_published_nodes();
  void save_published_nodes();
  Status reload_credential();

  std::filesystem::path directory_;
  Use use_;
  WatchedFile inventory_file_;
  WatchedFile credential_file_;
  Instant next_check_time_;
  Inventory inventory_;
  std::optional<PublishedInventory> unsaved_inventory_;  // While cluster.toml has an earlier version.
  bool is_save_due_ = false;
  bool has_seen_edit_ = false;  // The file's nodes have changed under this process, without a later version.
  std::vector<std::uint32_t> indexes_by_name_;  // Into inventory_.nodes.
  std::shared_ptr<const Credential> credential_;
  Identity::Role initial_role_ = Identity::Role::tenant;
  bool has_started_with_root_keys_ = false;
  std::shared_ptr<std::atomic<FeatureLevel>> min_node_level_ =
      std::make_shared<std::atomic<FeatureLevel>>(kMinFeatureLevel);
};

}  // namespace fhv
