// The capabilities of mounts. They are keys of the tree, so every later owner has them, and each counts for as long as
// its session's record exists.

#include <algorithm>

#include "volume/file/capabilities.h"
#include "volume/file/tree.h"

namespace fhv::file {
namespace {

constexpr std::size_t kFilePageSize = 64;
constexpr std::string_view kConflictMessage = "another mount holds a capability of the file";

struct Holder {
  SessionId session = 0;
  Grant grant;
  bool caches_attributes = false;
  bool has_change_lock = false;  // See ReleaseCapabilities.
};

std::vector<Holder> load_stored_holders(Tree& tree, InodeNumber inode) {
  return tree.load_record<std::vector<Holder>>(make_key(KeyType::capabilities, inode)).value_or(std::vector<Holder>{});
}

// Returns true if `holders` had one of an ended session.
bool erase_ended_holders(Tree& tree, std::vector<Holder>& holders) {
  return std::erase_if(holders, [&](const Holder& holder) { return !is_session_open(tree, holder.session); }) > 0;
}

std::vector<Holder> load_holders(Tree& tree, InodeNumber inode) {
  std::vector<Holder> holders = load_stored_holders(tree, inode);
  erase_ended_holders(tree, holders);
  return holders;
}

void store_holders(Tree& tree, InodeNumber inode, const std::vector<Holder>& holders) {
  if (std::string key = make_key(KeyType::capabilities, inode); holders.empty()) {
    tree.transaction.delete_key(std::move(key));
  } else {
    tree.store_record(std::move(key), holders);
  }
}

// Returns the grants that keep `session` from using `capability`. `is_for_pages` is as in CapabilityRequest.
CapabilityConflict find_conflict(InodeNumber inode, const std::vector<Holder>& holders, SessionId session,
                                 Capability capability, bool is_for_pages) {
  CapabilityConflict conflict{inode};
  for (const Holder& holder : holders) {
    if (holder.session == session) continue;
    const auto [lower, higher] = std::minmax(capability, holder.grant.capability);
    const bool is_locked = holder.has_change_lock && capability == Capability::write && !is_for_pages;
    if (is_locked || (lower >= Capability::read && higher == Capability::write)) {
      conflict.holders.push_back({holder.session, holder.grant.id});
    }
    conflict.has_change_lock |= is_locked;
  }
  return conflict;
}

// With `affects_all_holders` unset, the update is only for the mounts that cache all attributes.
void add_file_update(Tree& tree, const Attributes& file, const std::vector<Holder>& holders, SessionId changing_session,
                     bool affects_all_holders) {
  PendingUpdate pending{{.attributes = file, .may_acquire = true}};
  for (const Holder& holder : holders) {
    if (holder.grant.capability == Capability::write) pending.update.may_acquire = false;
    if (holder.session != changing_session && (affects_all_holders || holder.caches_attributes)) {
      pending.sessions.push_back(holder.session);
    }
  }
  if (!pending.sessions.empty()) tree.pending_updates.push_back(std::move(pending));
}

}  // namespace

Error make_conflict_error(const CapabilityConflict& conflict) {
  return {ErrorCode::busy, std::string(kConflictMessage), encode(conflict)};
}

std::optional<CapabilityConflict> find_capability_conflict(const Error& error) {
  if (error.code != ErrorCode::busy || error.message != kConflictMessage) return std::nullopt;
  return decode<CapabilityConflict>(error.detail).value();
}

Grant grant_capability(Tree& tree, InodeNumber inode, const CapabilityRequest& request) {
  const SessionId session = tree.caller.session;
  std::vector<Holder> holders = load_holders(tree, inode);
  if (const CapabilityConflict conflict =
          find_conflict(inode, holders, session, request.required, request.is_for_pages);
      !conflict.holders.empty()) {
    tree.capability_error = make_conflict_error(conflict);
    return {};
  }
  Grant grant{request.required, tree.get_unique_sequence()};
  if (find_conflict(inode, holders, session, request.preferred, request.is_for_pages).holders.empty()) {
    grant.capability = std::max(grant.capability, request.preferred);
  }
  bool has_change_lock = false;
  if (const auto previous = std::ranges::find(holders, session, &Holder::session); previous != holders.end()) {
    grant.capability = std::max(grant.capability, previous->grant.capability);
    has_change_lock = previous->has_change_lock;
    holders.erase(previous);
  }
  grant.is_change_locked = std::ranges::any_of(holders, &Holder::has_change_lock);
  holders.push_back({session, grant, request.caches_attributes, has_change_lock});
  store_holders(tree, inode, holders);
  return grant;
}

FileResult<void> check_capability_request(const Caller& caller, const CapabilityRequest& request) {
  const bool is_valid = caller.session != 0 && request.required != Capability::none &&
                        std::max(request.required, request.preferred) <= Capability::write;
  if (!is_valid) return std::unexpected(EINVAL);
  return {};
}

void check_capabilities(Tree& tree, SessionId changing_session) {
  for (const AccessedFile& file : tree.accessed_files) {
    if (!file.stored) continue;
    const Attributes& stored = *file.stored;
    const std::vector<Holder> holders = load_holders(tree, stored.inode);
    if (file.has_changed_data) {
      const CapabilityConflict conflict =
          find_conflict(stored.inode, holders, changing_session, Capability::write, file.is_writeback);
      if (!conflict.holders.empty()) tree.capability_error = make_conflict_error(conflict);
    }
    add_file_update(tree, stored, holders, changing_session,
                    stored.size != file.loaded.size || get_permissions(stored) != get_permissions(file.loaded));
  }
}

void add_directory_update(Tree& tree, const Attributes& directory, std::string name) {
  PendingUpdate pending{{.attributes = directory, .name = std::move(name)}, list_polling_sessions(tree)};
  std::erase(pending.sessions, tree.caller.session);
  if (!pending.sessions.empty()) tree.pending_updates.push_back(std::move(pending));
}

InodeNumber delete_obsolete_capabilities(Tree& tree, InodeNumber first_inode) {
  if (first_inode == 0) return 0;
  const std::vector<KeyValue> rows = tree.transaction.scan_keys(
      make_key(KeyType::capabilities, first_inode), make_key(KeyType::capabilities, UINT64_MAX), kFilePageSize);
  for (const KeyValue& row : rows) {
    const InodeNumber inode = parse_key_number(row.key);
    if (tree.is_cleanup_limit_reached()) return inode;
    std::vector<Holder> holders = load_stored_holders(tree, inode);
    if (erase_ended_holders(tree, holders)) store_holders(tree, inode, holders);
  }
  return rows.size() == kFilePageSize ? parse_key_number(rows.back().key) + 1 : 0;
}

FileResult<AcquireCapability::Reply> run_command(Tree& tree, const AcquireCapability& command) {
  FHV_RETURN_IF_ERROR(check_capability_request(tree.caller, command.request));
  const FileResult<Inode> inode = tree.load_inode(command.inode);
  FHV_RETURN_IF_ERROR(inode);
  if (!S_ISREG(inode->attributes.mode)) return std::unexpected(EINVAL);
  return AcquireCapability::Reply{grant_capability(tree, command.inode, command.request), inode->attributes};
}

FileResult<EmptyReply> run_command(Tree& tree, const ReleaseCapabilities& command) {
  if (command.releases.size() > kMaxReleaseCount) return std::unexpected(E2BIG);
  for (const ReleaseCapabilities::Release& release : command.releases) {
    std::vector<Holder> holders = load_holders(tree, release.inode);
    const auto holder = std::ranges::find(holders, tree.caller.session, &Holder::session);
    if (holder == holders.end() || holder->grant.id != release.grant) continue;
    // Without either, other clients have been free to change the file.
    const bool may_keep_lock = holder->has_change_lock || holder->grant.capability >= Capability::read;
    holder->has_change_lock = release.keeps_change_lock && may_keep_lock;
    holder->grant.capability = Capability::attributes;
    if (!release.keeps_attributes) holders.erase(holder);
    store_holders(tree, release.inode, holders);
  }
  return EmptyReply{};
}

FileResult<AwaitUpdates::Reply> run_command(Tree& tree, const AwaitUpdates& command) {
  const FileResult<Inode> inode = tree.load_inode(command.inode);
  FHV_RETURN_IF_ERROR(inode);
  if (S_ISDIR(inode->attributes.mode)) {
    add_directory_update(tree, inode->attributes, {});
  } else {
    add_file_update(tree, inode->attributes, load_holders(tree, command.inode), tree.caller.session,
                    /*affects_all_holders=*/true);
  }
  return AwaitUpdates::Reply{.is_shared = !tree.pending_updates.empty()};
}

// The node's RecallService serves these two once the executor has accepted their session.
FileResult<PollNotices::Reply> run_command(Tree& tree, const PollNotices&) {
  if (tree.caller.session == 0) return std::unexpected(EINVAL);
  return PollNotices::Reply{.generation = tree.transaction.get_generation(), .supports_change_locks = true};
}

FileResult<EmptyReply> run_command(Tree&, const AcknowledgeUpdate&) { return EmptyReply{}; }

}  // namespace fhv::file
