#include "volume/file/client_records.h"

#include "volume/file/loss_offset.h"
#include "volume/file/tree.h"

namespace fhv::file {
namespace {

// Release 0.4 counted a tree's mounts in the keys after its rules, and earlier releases recorded nothing.
bool may_predate_export_records(Tree& tree) {
  const std::string end = make_key(KeyType::export_rules, std::numeric_limits<std::uint64_t>::max());
  if (!tree.transaction.scan_keys(make_key(KeyType::export_rules, 1), end, 1).empty()) return true;
  // An import copies the root directory of its source, and no release before 0.5 has imported a tree.
  if (tree.load_record<LossOffset>(make_key(KeyType::loss_offset)).value_or(LossOffset{}).inherited != 0) return false;
  const FileResult<Inode> root = tree.load_inode(kRootInode);
  return root && !root->are_mounts_counted;
}

}  // namespace

Status check_no_sessions(Transaction& transaction, Duration time_without_renewal) {
  const Bytes payload;
  Tree tree(transaction, {}, payload);
  const Duration remaining_time = get_longest_session_timeout_ms(tree) * 1ms - time_without_renewal;
  if (tree.format_error) return std::unexpected(std::move(*tree.format_error));
  if (remaining_time <= 0s) return {};
  return make_error(ErrorCode::busy,
                    "file tree '{}' has the session of a mount that may be paused or cut off; unmount it, or wait {} s "
                    "for that session to expire",
                    transaction.get_properties().name, std::chrono::ceil<std::chrono::seconds>(remaining_time).count());
}

Status check_not_exported(Transaction& transaction) {
  const Bytes payload;
  Tree tree(transaction, {}, payload);
  const auto rules = tree.load_record<std::vector<ExportRule>>(make_export_rules_key());
  const bool is_exported = rules ? !rules->empty() : may_predate_export_records(tree);
  if (tree.format_error) return std::unexpected(std::move(*tree.format_error));
  if (!is_exported) return {};
  return make_error(ErrorCode::busy,
                    "file tree '{0}' is exported over NFS, and an idle client may have it mounted; run `fhv export set "
                    "{0} --none`",
                    transaction.get_properties().name);
}

bool is_session_key(std::string_view key) {
  const auto has_type = [&](KeyType type) { return key.starts_with(std::to_underlying(type)); };
  return has_type(KeyType::session) || has_type(KeyType::expired_session) || has_type(KeyType::service_clock) ||
         has_type(KeyType::capabilities);
}

RecordCharge get_record_charge(std::string_view key) {
  if (key.empty()) return RecordCharge::full;
  switch (static_cast<KeyType>(key.front())) {
    case KeyType::locks:
    case KeyType::capabilities:
      return RecordCharge::growth;
    case KeyType::orphan:
      return RecordCharge::creation_only;
    case KeyType::session:
    case KeyType::expired_session:
    case KeyType::service_clock:
      return RecordCharge::none;
    default:
      return RecordCharge::full;
  }
}

std::string make_export_rules_key() { return make_key(KeyType::export_rules); }

}  // namespace fhv::file
