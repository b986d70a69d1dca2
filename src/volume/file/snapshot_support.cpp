#include "volume/file/snapshot_support.h"

#include "volume/file/tree.h"

namespace fhv::file {
namespace {

// Further locks and capabilities stay. They have no effect without their sessions.
constexpr std::size_t kMaxDeletedKeyCount = 4096;

}  // namespace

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
