#include "rpc/cluster_files.h"

#include <fcntl.h>
#include <sys/file.h>

#include <cerrno>
#include <numeric>

#include "io/descriptor.h"
#include "rpc/unpublished_edit.h"

namespace fhv {

namespace {

// Version 0.4 digests the same bytes, so `cluster check` works during an upgrade.
std::string serialize_inventory(const Inventory& inventory) {
  struct EntryWithoutHost {
    std::string name;
    std::string address;
    std::string rack;
  };
  struct InventoryWithoutHosts {
    std::vector<EntryWithoutHost> nodes;
    std::string orchestrator_address;
    bool encrypt = true;
    bool encrypt_loopback = false;
  };
  InventoryWithoutHosts base{{}, inventory.orchestrator_address, inventory.encrypt, inventory.encrypt_loopback};
  std::string hosts;
  for (const NodeEntry& node : inventory.nodes) {
    base.nodes.push_back({node.name, node.address, node.rack});
    if (!node.host.empty()) hosts += fmt::format("{} {}\n", node.name, node.host);
  }
  return std::string(encode(base).view()) + hosts;
}

// Returns nullopt if another process holds the lock.
std::optional<UniqueDescriptor> try_lock_directory(const std::filesystem::path& directory) {
  UniqueDescriptor lock(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (lock && flock(lock.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) return std::nullopt;
  return lock;
}

// Without a digest, the next version could not tell an edited file from an outdated one.
void add_missing_digest(const std::filesystem::path& directory, const PublishedInventory& published) {
  const std::optional<UniqueDescriptor> lock = try_lock_directory(directory);
  if (!lock || !needs_nodes_digest(directory)) return;
  const Result<Inventory> stored = load_inventory(directory);
  if (!stored || stored->published_version != published.version) return;
  if (const Status added = add_nodes_digest(directory, published.nodes); !added)
    log_message(LogLevel::info, "{} stays without a digest: {}", kInventoryFileName, added.error().message);
}

}  // namespace

ClusterFiles::ClusterFiles(const std::filesystem::path& cluster_directory, Use use)
    : directory_(cluster_directory),
      use_(use),
      inventory_file_{cluster_directory / kInventoryFileName},
      credential_file_{cluster_directory / kCredentialFileName} {}

Result<ClusterFiles> ClusterFiles::load(const std::filesystem::path& cluster_directory, Use use) {
  ClusterFiles files(cluster_directory, use);
  files.inventory_file_.detect_change();
  files.credential_file_.detect_change();
  if (Status status = files.reload_inventory(); !status) return std::unexpected(std::move(status.error()));
  if (Status status = files.reload_credential(); !status) return std::unexpected(std::move(status.error()));
  return files;
}

bool ClusterFiles::refresh_files() {
  next_check_time_ = get_time() + kFileCheckInterval;
  const bool has_new_inventory = inventory_file_.reload_if_changed([this] { return reload_inventory(); });
  const bool has_new_credential = credential_file_.reload_if_changed([this] { return reload_credential(); });
  if (is_save_due_) save_published_nodes();
  return has_new_inventory || has_new_credential;
}

ClusterFileDigests ClusterFiles::compute_digests() const {
  std::string credential(view_as_bytes(credential_->reference));
  for (const Block256& root_key : credential_->root_keys) credential += view_as_bytes(root_key);
  credential += encode(credential_->revoked_names).view();
  ClusterFileDigests digests{format_secret(compute_digest(serialize_inventory(inventory_))),
                             format_secret(compute_digest(credential)), credential_file_.get_error()};
  if (digests.reload_error.empty()) digests.reload_error = inventory_file_.get_error();
  for (const Block256& root_key : credential_->root_keys)
    digests.root_key_ids.push_back(format_secret(compute_key_id(root_key)));
  digests.active_key_id = format_secret(credential_->reference.root_key_id);
  digests.revoked_names = credential_->revoked_names;
  return digests;
}

const NodeEntry* ClusterFiles::find_node(const std::string& name) const {
  const auto get_name = [this](std::uint32_t index) -> const std::string& { return inventory_.nodes[index].name; };
  const auto index = std::ranges::lower_bound(indexes_by_name_, name, {}, get_name);
  return index != indexes_by_name_.end() && get_name(*index) == name ? &inventory_.nodes[*index] : nullptr;
}

Status ClusterFiles::reload_inventory() {
  Result<Inventory> inventory = load_inventory(directory_);
  if (!inventory) return std::unexpected(std::move(inventory.error()));
  // An editor that rewrites the file in place empties it first.
  if (inventory->nodes.empty() && !inventory_.nodes.empty()) {
    return make_error(ErrorCode::invalid_argument, "'{}' lists no node", inventory_file_.get_path());
  }
  if (inventory->published_version > inventory_.published_version) {
    has_seen_edit_ = false;
  } else if (!inventory_.nodes.empty() && inventory->nodes != inventory_.nodes) {
    has_seen_edit_ = true;
  }
  // A copy of an earlier file must not undo a published version.
  if (inventory->published_version < inventory_.published_version && !unsaved_inventory_ && use_ == Use::client)
    unsaved_inventory_ = {inventory_.published_version, inventory_.nodes};
  inventory_ = std::move(*inventory);
  if (use_ == Use::server) inventory_.nodes = std::vector<NodeEntry>();
  apply_published_nodes();
  return {};
}

void ClusterFiles::apply_published_nodes() {
  if (unsaved_inventory_ && (inventory_.is_pinned || unsaved_inventory_->version <= inventory_.published_version))
    unsaved_inventory_.reset();
  is_save_due_ = unsaved_inventory_.has_value();
  if (unsaved_inventory_) {
    inventory_.nodes = unsaved_inventory_->nodes;
    inventory_.published_version = unsaved_inventory_->version;
  }
  indexes_by_name_.resize(inventory_.nodes.size());
  std::iota(indexes_by_name_.begin(), indexes_by_name_.end(), 0);
  std::ranges::sort(indexes_by_name_, {},
                    [this](std::uint32_t index) -> auto& { return inventory_.nodes[index].name; });
}

bool ClusterFiles::adopt_inventory(const PublishedInventory& published) {
  if (inventory_.is_pinned || published.version == 0) return false;
  if (published.version == inventory_.published_version) add_missing_digest(directory_, published);
  if (published.version <= inventory_.published_version) return false;
  log_message(LogLevel::debug, "adopting version {} of the inventory", published.version);
  unsaved_inventory_ = published;
  apply_published_nodes();
  save_published_nodes();
  return true;
}

// The file only seeds the next start, so a failure costs nothing while one of its nodes remains.
void ClusterFiles::save_published_nodes() {
  const std::optional<UniqueDescriptor> lock = try_lock_directory(directory_);
  // The next refresh tries again, unless the holder of the lock has replaced the file.
  if (!lock) return;
  is_save_due_ = false;
  Result<Inventory> stored = load_inventory(directory_);
  if (!stored || stored->is_pinned || stored->published_version >= unsaved_inventory_->version) return;
  // Nothing tells an edit of a published file without a digest from the later version's change.
  const bool is_edited_by_default = has_seen_edit_ || stored->published_version != 0;
  Status saved = save_unpublished_edit(directory_, stored->nodes, unsaved_inventory_->nodes, is_edited_by_default);
  stored->nodes = unsaved_inventory_->nodes;
  stored->published_version = unsaved_inventory_->version;
  if (saved) saved = save_inventory(directory_, *stored);
  if (saved) {
    has_seen_edit_ = false;
  } else {
    log_message(LogLevel::info, "version {} of the inventory stays in memory: {}", stored->published_version,
                saved.error().message);
  }
}

Status ClusterFiles::reload_credential() {
  // A process keeps the role with which it started, or a higher one.
  Result<Credential> credential = use_ == Use::server || has_started_with_root_keys_
                                      ? load_administrator_credential(directory_)
                                      : load_credential(directory_);
  if (!credential) return std::unexpected(std::move(credential.error()));
  if (credential->grant.role < initial_role_) {
    return make_error(ErrorCode::permission_denied, "'{}' holds tenant credential '{}', but this needs an operator's",
                      directory_.string(), credential->grant.name);
  }
  if (!credential_) {
    initial_role_ = credential->grant.role;
    has_started_with_root_keys_ = !credential->root_keys.empty();
  }
  credential_ = std::make_shared<const Credential>(std::move(*credential));
  return {};
}

}  // namespace fhv
