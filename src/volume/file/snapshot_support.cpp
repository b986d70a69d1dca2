#include "volume/file/snapshot_support.h"

#include "base/try.h"
#include "volume/file/loss_offset.h"
#include "volume/file/tree.h"

namespace fhv::file {
namespace {

// Further locks and capabilities stay. They have no effect without their sessions.
constexpr std::size_t kMaxDeletedKeyCount = 4096;

// As Tree::store_record encodes it.
Bytes encode_record(const auto& record) {
  Encoder encoder;
  encoder.write(kFormatVersion);
  encoder.write(record);
  return Bytes::concatenate(std::move(encoder).finish());
}

KeyValue make_offset_record(const LossOffset& offset) {
  return {make_key(KeyType::loss_offset), encode_record(offset)};
}

std::optional<Inode> decode_inode(const std::optional<Bytes>& value) {
  if (!value || value->empty()) return std::nullopt;
  Result<Inode> inode = decode<Inode>(value->view().substr(1));
  return inode ? std::optional(*inode) : std::nullopt;
}

Result<LossOffset> load_loss_offset(Transaction& transaction) {
  const Bytes payload;
  Tree tree(transaction, {}, payload);
  const std::optional<LossOffset> stored = tree.load_record<LossOffset>(make_key(KeyType::loss_offset));
  if (tree.format_error) return std::unexpected(std::move(*tree.format_error));
  return stored.value_or(LossOffset{}).get_current(transaction);
}

}  // namespace

bool is_backup_key(std::string_view key) {
  if (key.size() <= sizeof(InodeNumber)) return false;
  const auto type = static_cast<KeyType>(key.front());
  return type == KeyType::content || type == KeyType::inode || type == KeyType::name || type == KeyType::orphan ||
         type == KeyType::position || type == KeyType::xattrs;
}

bool is_equal_record(std::string_view key, const std::optional<Bytes>& first, const std::optional<Bytes>& second) {
  if (first == second) return true;
  if (static_cast<KeyType>(key.front()) != KeyType::inode) return false;
  std::optional<Inode> first_inode = decode_inode(first), second_inode = decode_inode(second);
  if (first_inode) first_inode->attributes.change_time = first_inode->data_change_time = 0;
  if (second_inode) second_inode->attributes.change_time = second_inode->data_change_time = 0;
  if (first_inode && second_inode) return encode(*first_inode) == encode(*second_inode);
  // An empty root directory needs no key, and a restore stores one.
  const std::optional<Inode>& inode = first_inode ? first_inode : second_inode;
  if (parse_key_number(key) != kRootInode || !inode || inode->entry_count != 0 || inode->has_xattrs) return false;
  return inode->attributes.mode == kInitialRootMode && inode->attributes.uid == 0 && inode->attributes.gid == 0;
}

Result<std::uint64_t> get_id_bound(Transaction& transaction) {
  FHV_TRY_VALUE(return, offset, load_loss_offset(transaction));
  return kRootInode + offset.get_unique_sequence(transaction);
}

Status raise_ids_above(Transaction& transaction, std::uint64_t id_bound) {
  FHV_TRY_VALUE(return, offset, load_loss_offset(transaction));
  if (offset.get_unique_sequence(transaction) > id_bound) return {};
  offset.inherited = id_bound / kSequenceGapPerGeneration + 1;
  KeyValue record = make_offset_record(offset);
  transaction.put_value(std::move(record.key), std::move(record.value));
  return {};
}

KeyValue make_initial_id_record(VolumeId volume, std::uint64_t id_bound) {
  return make_offset_record({volume, id_bound / kSequenceGapPerGeneration + 1});
}

std::string make_root_inode_key() { return make_key(KeyType::inode, kRootInode); }

std::optional<Bytes> mark_exports_recorded(const std::optional<Bytes>& root_inode) {
  std::optional<Inode> inode = decode_inode(root_inode);
  if (!inode || std::exchange(inode->are_mounts_counted, true)) return std::nullopt;
  return encode_record(*inode);
}

bool is_restored_key(std::string_view key) {
  if (key.empty()) return false;
  const auto type = static_cast<KeyType>(key.front());
  return type != KeyType::session && type != KeyType::expired_session && type != KeyType::service_clock &&
         type != KeyType::locks && type != KeyType::export_rules && type != KeyType::loss_offset &&
         type != KeyType::restore && type != KeyType::capabilities;
}

Status restore_key(Transaction& transaction, const std::string& key, std::optional<Bytes> value) {
  const Bytes payload;
  Tree tree(transaction, {}, payload);
  const InodeNumber number = static_cast<KeyType>(key.front()) == KeyType::inode ? parse_key_number(key) : 0;
  const auto load_inode = [&] { return number != 0 ? tree.load_inode(number) : std::unexpected(ESTALE); };
  const FileResult<Inode> replaced = load_inode();
  if (value) {
    transaction.put_value(key, std::move(*value));
  } else {
    transaction.delete_key(key);
  }
  // The root directory exists without a key too.
  if (FileResult<Inode> inode = load_inode()) {
    if (replaced) inode->attributes.change_time = replaced->attributes.change_time;
    tree.update_change_time(*inode);
    inode->data_change_time = 0;
    tree.store_inode(*inode);
  }
  if (tree.format_error) return std::unexpected(std::move(*tree.format_error));
  return {};
}

Sequence get_restore_sequence(Tree& tree) { return tree.load_record<Sequence>(make_key(KeyType::restore)).value_or(0); }

void end_all_sessions(Transaction& transaction) {
  const Bytes payload;
  Tree tree(transaction, {}, payload);
  tree.store_record(make_key(KeyType::restore), tree.get_unique_sequence());
  for (const KeyType type : {KeyType::session, KeyType::expired_session, KeyType::locks, KeyType::capabilities}) {
    const std::string end = make_key(type, std::numeric_limits<std::uint64_t>::max());
    for (KeyValue& row : transaction.scan_keys(make_key(type), end, kMaxDeletedKeyCount))
      transaction.delete_key(std::move(row.key));
  }
}

}  // namespace fhv::file
