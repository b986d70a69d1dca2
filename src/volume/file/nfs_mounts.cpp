#include "volume/file/nfs_mounts.h"

#include <algorithm>

#include "base/try.h"
#include "volume/file/export_rules.h"
#include "volume/file/tree.h"

namespace fhv::file {
namespace {

// Further addresses share one entry with an empty address, which no unmount decrements.
constexpr std::size_t kMaxAddressCount = 1024;

struct NfsMounts {
  std::string address;
  std::uint64_t count = 0;
};

// No release restores or clones a key of this type.
std::string make_mounts_key() { return make_key(KeyType::export_rules, 1); }
std::string make_uncounted_mount_key() { return make_key(KeyType::export_rules, 2); }

std::vector<NfsMounts> load_mounts(Tree& tree) {
  return tree.load_record<std::vector<NfsMounts>>(make_mounts_key()).value_or(std::vector<NfsMounts>{});
}

// Counts one mount of `address`, unless it has any.
void add_address(Tree& tree, std::vector<NfsMounts> entries, const std::string& address) {
  const std::string stored_address = entries.size() < kMaxAddressCount ? address : std::string();
  if (std::ranges::any_of(
          entries, [&](const NfsMounts& entry) { return entry.address == address || entry.address == stored_address; }))
    return;
  entries.push_back({stored_address, 1});
  tree.store_record(make_mounts_key(), entries);
}

template <typename Record>
Result<std::optional<Record>> read_record(Store& store, VolumeId volume, const std::string& volume_name,
                                          const std::string& key) {
  FHV_TRY_VALUE(return, value, store.get_value(volume, key));
  if (!value) return std::nullopt;
  if (value->empty() || value->data()[0] != kFormatVersion)
    return make_error(ErrorCode::unsupported, "record '{}' of file tree '{}' has an unknown format", key[0],
                      volume_name);
  return decode<Record>(value->view().substr(1));
}

Status check_mounts_counted(Store& store, VolumeId volume, const std::string& volume_name) {
  FHV_TRY_VALUE(return, address, read_record<std::string>(store, volume, volume_name, make_uncounted_mount_key()));
  if (address) {
    return make_error(ErrorCode::busy,
                      "file tree '{}' counted no NFS mounts while a node was full, first that of {}; keep it while an "
                      "NFS client may have it mounted",
                      volume_name, format_export_address(*address));
  }
  // A tree without a record of its root has never held a file.
  FHV_TRY_VALUE(return, root, read_record<Inode>(store, volume, volume_name, make_key(KeyType::inode, kRootInode)));
  if (!root || root->are_mounts_counted) return {};
  return make_error(ErrorCode::busy,
                    "file tree '{}' was written by a release before 0.4, which counted no NFS mounts; keep it while "
                    "an NFS client may have it mounted",
                    volume_name);
}

}  // namespace

FileResult<EmptyReply> run_command(Tree& tree, const CountNfsMount& command) {
  if (!is_root(tree.caller) || !tree.caller.export_address.empty()) return std::unexpected(EPERM);
  if (command.address.size() != kExportAddressSize) return std::unexpected(EINVAL);
  if (command.is_uncounted) {
    const std::string key = make_uncounted_mount_key();
    if (!tree.load_record<std::string>(key)) tree.store_record(key, command.address);
    return EmptyReply{};
  }
  std::vector<NfsMounts> entries = load_mounts(tree);
  const auto entry = std::ranges::find(entries, command.address, &NfsMounts::address);
  if (entry == entries.end()) {
    if (!command.is_unmount) add_address(tree, std::move(entries), command.address);
    return EmptyReply{};
  }
  entry->count = command.is_unmount ? entry->count - 1 : entry->count + 1;
  if (entry->count == 0) entries.erase(entry);
  tree.store_record(make_mounts_key(), entries);
  return EmptyReply{};
}

void count_nfs_writer(Tree& tree) { add_address(tree, load_mounts(tree), tree.caller.export_address); }

bool records_uncounted_mount(const Operation& operation) { return operation.key == make_uncounted_mount_key(); }

Status check_no_nfs_mounts(Store& store, VolumeId volume, const std::string& volume_name, bool is_name_reused) {
  FHV_TRY_VALUE(return, record, read_record<std::vector<NfsMounts>>(store, volume, volume_name, make_mounts_key()));
  if (is_name_reused && record && record->empty()) {
    return make_error(ErrorCode::busy,
                      "file tree '{}' has been mounted over NFS, and cannot tell its unmounts from those of a deleted "
                      "tree of that name; keep it while an NFS client may have it mounted",
                      volume_name);
  }
  if (!record || record->empty()) return check_mounts_counted(store, volume, volume_name);
  const std::vector<NfsMounts>& entries = *record;
  const std::string& address = entries.front().address;
  return make_error(ErrorCode::busy, "file tree '{}' is mounted over NFS by {}{}; unmount it", volume_name,
                    address.size() == kExportAddressSize ? format_export_address(address) : "an unrecorded address",
                    entries.size() > 1 ? fmt::format(" and {} more", entries.size() - 1) : "");
}

}  // namespace fhv::file
