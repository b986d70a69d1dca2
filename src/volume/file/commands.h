#pragma once

// The commands of a file tree. Each is one atomic transaction on the volume's owner. Modes, access masks and error
// numbers have their Linux values. Fields and alternatives are part of the wire format: append only.

#include <cerrno>
#include <limits>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/error.h"
#include "base/feature_level.h"

namespace fhv::file {

using InodeNumber = std::uint64_t;  // Never reused within a volume.
using SessionId = std::uint64_t;    // Never reused within a volume; 0 means none.
using GrantId = std::uint64_t;      // Increases within a volume; 0 means none.
using Timestamp = std::int64_t;     // Nanoseconds since the Unix epoch.

inline constexpr InodeNumber kRootInode = 1;
inline constexpr std::size_t kMaxNameLength = 255;
inline constexpr std::size_t kMaxLinkTargetLength = 4095;
inline constexpr std::uint32_t kMaxLinkCount = 65000;
inline constexpr std::uint64_t kMaxFileSize = std::numeric_limits<std::int64_t>::max();
inline constexpr std::uint32_t kMaxTransferSize = 4 * kMiB;
inline constexpr std::uint32_t kMaxPageEntryCount = 1024;
inline constexpr std::size_t kMaxXattrValueSize = 64 * kKiB;
inline constexpr std::size_t kMaxXattrCount = 255;
inline constexpr std::size_t kMaxXattrTotalSize = 256 * kKiB;
inline constexpr std::size_t kMaxLockCount = 4096;  // Per file.
inline constexpr std::size_t kMaxSessionCount = 256;
inline constexpr std::size_t kMaxOpenInodeCount = 65536;  // Per session.
inline constexpr std::size_t kMaxExportRuleCount = 256;
inline constexpr std::size_t kMaxReleaseCount = 256;  // Per ReleaseCapabilities.
// Above the largest valid command, which is a renewal with kMaxOpenInodeCount inodes.
inline constexpr std::size_t kMaxCommandSize = kMiB;
inline constexpr std::uint32_t kNoticePollDurationMs = 2000;
inline constexpr std::uint32_t kMaxRenewalIntervalMs = 2000;
inline constexpr std::uint32_t kMinSessionTimeoutMs = 1000;
inline constexpr std::uint32_t kMaxSessionTimeoutMs = 3'600'000;
inline constexpr std::uint32_t kAnonymousId = 65534;

// Error numbers that no system call on a local file returns. The command had no effect.
inline constexpr int kSessionFenced = ECONNRESET;
inline constexpr int kWouldOverwrite = EADDRINUSE;
inline constexpr int kWouldLeaveHole = EADDRNOTAVAIL;
inline constexpr int kExportDenied = ECONNREFUSED;
inline constexpr int kGroupsRequired = ENOKEY;
inline constexpr int kTreeRestored = EREMCHG;
inline constexpr int kChangesLost = ENOTRECOVERABLE;

// The error is an errno value.
template <typename T>
using FileResult = std::expected<T, int>;

struct InodePermissions {
  InodeNumber inode = 0;
  std::uint32_t mode = 0;
  std::uint32_t uid = 0;
  std::uint32_t gid = 0;
  bool operator==(const InodePermissions&) const = default;
};

// On whose behalf a command runs. The holder of the volume's credential is trusted to state it.
struct Caller {
  std::uint32_t uid = 0;
  std::uint32_t gid = 0;
  std::vector<std::uint32_t> groups;
  SessionId session = 0;  // If set, the command fails with kSessionFenced once the session has ended.
  // If set, an NFS client's address in the form of ExportRule::address, to which the export rules are applied.
  std::string export_address;
  bool omits_groups = false;  // If set, a Write that depends on `groups` fails with kGroupsRequired.
  // With `export_address`, the EntryReply::restore_sequence with which the client got its handle of a regular file. A
  // command on that file fails with ESTALE if the tree has been restored since.
  std::uint64_t restore_sequence = 0;
  // The caller's kernel has permitted the command with these attributes. It knows every capability and group, so its
  // decision holds for each inode that still has them.
  std::vector<InodePermissions> checked_inodes;
  // CAP_FSETID, with which a change of a file's data keeps its set-user-ID and set-group-ID bits. nullopt: root has it.
  std::optional<bool> keeps_privilege_bits;
  // If set, the command fails with kChangesLost unless this is the generation of the volume's latest accepted loss.
  std::optional<std::uint64_t> loss_generation;
  SessionId first_session = 0;  // Of a mount that has replaced it. The changes of all its sessions count as its own.
};

struct Attributes {
  InodeNumber inode = 0;
  std::uint32_t mode = 0;
  std::uint32_t link_count = 0;
  std::uint32_t uid = 0;
  std::uint32_t gid = 0;
  std::uint64_t size = 0;
  std::uint64_t allocated_bytes = 0;
  std::uint64_t device = 0;
  Timestamp access_time = 0;  // Reads do not update it.
  Timestamp modify_time = 0;
  Timestamp change_time = 0;  // Increases with every change, even if the clock does not.
};

struct TimeChange {
  bool uses_current_time = false;
  Timestamp value = 0;
};

struct AttributeChanges {
  std::optional<std::uint32_t> mode;
  std::optional<std::uint32_t> uid;
  std::optional<std::uint32_t> gid;
  std::optional<std::uint64_t> size;
  std::optional<TimeChange> access_time;
  std::optional<TimeChange> modify_time;
};

struct EntryName {
  InodeNumber directory = 0;
  std::string name;
  bool operator==(const EntryName&) const = default;
};

struct EmptyReply {};

// What a mount's kernel may do with a regular file without a request. Each value includes the earlier ones.
enum class Capability : std::uint8_t {
  none,
  attributes,  // Uses the size, the mode and the owner. A change of those is acknowledged once the mount has applied
               // it.
  read,        // Caches pages. No other client changes the data or the size.
  write,       // Caches dirty pages, and splits a write into several commands. No other mount caches pages.
};

struct CapabilityRequest {
  Capability required = Capability::attributes;
  Capability preferred = Capability::attributes;  // Granted too if that needs no recall.
  bool caches_attributes = false;                 // The mount needs an Update after every change of the file.
  bool is_for_pages = false;                      // Capability::write is then granted beside a change lock too.
};

struct Grant {
  Capability capability = Capability::none;
  GrantId id = 0;
  bool is_change_locked = false;  // Another mount holds a change lock, so this one may only write pages back.
};

// The attributes after the command.
struct EntryReply {
  Attributes attributes;
  Attributes directory;
  std::uint64_t restore_sequence = 0;  // For a caller with an export_address: that of the tree's latest restore, or 0.
  std::optional<Grant> grant;          // For Create::capability, if the file is new.
};

// Who may read or write a file's data.
enum class DataAccess : std::uint8_t {
  by_mode,
  by_mode_or_owner,  // For a stateless protocol, where a chmod must not break an open file (RFC 1813, section 4.4).
  opened,            // Checked when the file was opened.
};

// Also accepts "." and "..".
struct Lookup {
  static constexpr bool kIsMutation = false;
  using Reply = EntryReply;
  EntryName entry;
};

struct GetAttributes {
  static constexpr bool kIsMutation = false;
  struct Reply {
    Attributes attributes;
    std::uint32_t granted_access = 0;  // R_OK, W_OK and X_OK bits.
    // Only gateways up to version 0.3 read these two.
    Timestamp current_time = 0;    // On the owner's clock.
    bool may_change_mode = false;  // The caller is root or the owner, and its export is not read-only.
    // Version 0.3 sends these two for its mounts' lookup caches, which the default values disable.
    std::vector<EmptyReply> unused_entries;
    std::uint64_t unused_tree_version = 0;
    InodeNumber parent = 0;  // Of a directory.
  };
  InodeNumber inode = 0;
  bool is_opening = false;  // Fails with ESTALE for an unlinked file that Caller::session no longer holds.
};

struct SetAttributes {
  static constexpr bool kIsMutation = true;
  using Reply = Attributes;
  InodeNumber inode = 0;
  AttributeChanges changes;
  DataAccess access = DataAccess::by_mode;
  std::optional<Timestamp> expected_change_time;  // A mismatch fails with ECANCELED.
  bool must_not_shrink = false;  // Fails with kWouldOverwrite if the file's size exceeds `changes.size`.
};

struct Create {
  static constexpr bool kIsMutation = true;
  using Reply = EntryReply;
  EntryName entry;
  std::uint32_t mode = 0;  // With the file type.
  std::uint64_t device = 0;
  std::string link_target;
  AttributeChanges changes;  // Applied to a new file. Of these, an existing file takes only `size`.
  // If set, an existing regular file is returned instead of EEXIST, provided that it grants this access mask.
  std::optional<std::uint32_t> existing_file_access;
  // An existing file is returned if the caller created it with the same value, and nothing has changed it since.
  std::optional<std::uint64_t> verifier;
  std::optional<CapabilityRequest> capability;  // For a regular file.
};

struct Link {
  static constexpr bool kIsMutation = true;
  using Reply = EntryReply;
  InodeNumber inode = 0;
  EntryName entry;
};

// Every file that is open in Caller::session, which lets an unlink free any other file at once. nullopt means unknown.
using OpenInodes = std::optional<std::vector<InodeNumber>>;

struct Remove {
  static constexpr bool kIsMutation = true;
  struct Reply {
    Attributes directory;
    InodeNumber orphan = 0;  // The removed file, if it is retained for sessions that may have it open.
    std::optional<Attributes> freed_special_file;  // If the last link of anything but a regular file was removed.
  };
  EntryName entry;
  bool is_directory = false;
  OpenInodes open_inodes;
  // What the caller's kernel takes for removed afterwards. It never uses such a directory again, so the command fails
  // with ESTALE if this is an existing directory that `entry` does not name.
  InodeNumber expected_inode = 0;
};

// A replaced file or symbolic link is always retained for the sessions, since a system call may have just looked it up
// and must not fail.
struct Rename {
  static constexpr bool kIsMutation = true;
  enum class Mode : std::uint8_t { replace, no_replace, exchange };
  struct Reply {
    Attributes source_directory;
    Attributes target_directory;
    InodeNumber orphan = 0;
    std::optional<Attributes> freed_special_file;  // As in Remove::Reply, for the replaced file.
  };
  EntryName source;
  EntryName target;
  Mode mode = Mode::replace;
  InodeNumber expected_target = 0;  // As Remove::expected_inode.
};

struct ReadLink {
  static constexpr bool kIsMutation = false;
  using Reply = std::string;
  InodeNumber inode = 0;
};

// Lists ".", ".." and then the entries in creation order. An entry keeps its cookie for as long as it exists.
struct ListDirectory {
  static constexpr bool kIsMutation = false;
  struct Entry {
    std::string name;
    InodeNumber inode = 0;
    std::uint32_t type = 0;  // The S_IFMT bits.
    std::uint64_t cookie = 0;
    std::optional<Attributes> attributes;
  };
  struct Reply {
    Attributes directory;
    std::vector<Entry> entries;
    bool is_last_page = false;
    std::uint64_t restore_sequence = 0;  // As in EntryReply.
    std::uint64_t next_cookie = 0;       // Every later entry gets this cookie or a higher one.
  };
  InodeNumber inode = 0;
  std::uint64_t after_cookie = 0;
  std::uint32_t max_count = kMaxPageEntryCount;
  bool includes_attributes = false;  // They are omitted if the caller may not search the directory.
  bool is_opened = false;
};

// Bytes of a file that are on a data shard.
struct RemoteRange {
  std::uint32_t position = 0;  // In the data of a Read.
  std::uint32_t length = 0;
  std::uint64_t address = 0;
  bool operator==(const RemoteRange&) const = default;
};

// Where the data of a Read is, if any of it is remote. The remote ranges replace the attached bytes that they overlap.
struct ReadLayout {
  std::uint32_t length = 0;
  std::vector<std::uint32_t> attached_positions;  // Of each element of IoReply::data.
  std::vector<RemoteRange> remote_ranges;
};

struct Read {
  static constexpr bool kIsMutation = false;
  struct Reply {
    Attributes attributes;
    Bytes data;  // Shorter than `length` only at the end of the file. FileClient fills in an attached extent.
    // No client but the caller has changed the file's data after this change time. Version 0.3 omits it.
    Timestamp foreign_change_time = std::numeric_limits<Timestamp>::max();
    std::optional<ReadLayout> layout;  // FileClient assembles `data` from it.
  };
  InodeNumber inode = 0;
  std::uint64_t offset = 0;
  std::uint32_t length = 0;
  DataAccess access = DataAccess::by_mode;
  bool accepts_layout = false;  // Set by FileClient. Without it, a read of a data shard's range is refused.
};

// The bytes are the request's bulk payload.
struct Write {
  static constexpr bool kIsMutation = true;
  using Reply = Attributes;
  InodeNumber inode = 0;
  std::optional<std::uint64_t> offset;  // nullopt appends.
  DataAccess access = DataAccess::by_mode;
  // If set, the bytes are cached pages that were read at this change time. The write then does not extend the file, and
  // fails with ECANCELED if another client has changed the file's data or size since.
  std::optional<Timestamp> writeback_base;
  bool must_not_overwrite = false;   // Fails with kWouldOverwrite if the file's size exceeds `offset`.
  bool must_not_leave_hole = false;  // Fails with kWouldLeaveHole if `offset` exceeds the file's size.
};

// fallocate(2) on an opened file. It reserves no space.
struct Allocate {
  static constexpr bool kIsMutation = true;
  using Reply = Attributes;
  InodeNumber inode = 0;
  std::uint64_t offset = 0;
  std::uint64_t length = 0;
  bool punches_hole = false;
  bool extends_size = false;
};

// SEEK_DATA or SEEK_HOLE on an opened file.
struct Seek {
  static constexpr bool kIsMutation = false;
  static constexpr std::uint64_t kUnfinishedFlag = kMaxFileSize + 1;
  using Reply = std::uint64_t;
  InodeNumber inode = 0;
  std::uint64_t offset = 0;
  bool finds_hole = false;
  // If set, the reply can have kUnfinishedFlag after very many extents, and is then the offset at which to continue.
  // Otherwise the rest of the file counts as data.
  bool may_stop_early = false;
};

struct GetXattr {
  static constexpr bool kIsMutation = false;
  using Reply = std::string;
  InodeNumber inode = 0;
  std::string name;
};

struct ListXattrs {
  static constexpr bool kIsMutation = false;
  using Reply = std::vector<std::string>;
  InodeNumber inode = 0;
};

struct SetXattr {
  static constexpr bool kIsMutation = true;
  using Reply = EmptyReply;
  InodeNumber inode = 0;
  std::string name;
  std::optional<std::string> value;  // nullopt removes the attribute.
  bool must_exist = false;
  bool must_not_exist = false;
};

// True for the namespaces that a tree stores. The others fail with EOPNOTSUPP.
inline bool is_supported_xattr(std::string_view name) {
  return name.starts_with("user.") || name.starts_with("trusted.");
}

struct GetUsage {
  static constexpr bool kIsMutation = false;
  struct Reply {
    std::uint64_t total_bytes = 0;
    std::uint64_t free_bytes = 0;  // What can be written now.
    // The rest of the unused quota, for which the nodes lack space. Release 0.4 omits it.
    std::uint64_t unavailable_bytes = 0;
  };
};

// Starts a mount session. Another session ends it if the volume serves for `timeout_ms` with no renewal.
struct OpenSession {
  static constexpr bool kIsMutation = true;
  using Reply = SessionId;
  std::uint32_t timeout_ms = 0;
  // The mount's session that has ended, or 0. The command fails with kTreeRestored if a restore has followed that
  // session's start. A mount of version 0.3 or earlier omits the field, and so cannot use a restored tree.
  std::optional<SessionId> previous_session;
  bool polls_notices = false;  // Unset by a mount of version 0.4, which holds no capability.
};

// Renews Caller::session, ends the expired sessions, and releases one page of the unlinked files that are not open.
struct RenewSession {
  static constexpr bool kIsMutation = true;
  struct Reply {
    std::uint64_t sequence = 0;
    InodeNumber next_orphan = 0;      // The next `first_orphan`; 0 after the last page.
    bool has_recent_orphans = false;  // A renewal with this reply's `sequence` would release more files.
    bool has_obsolete_locks = false;  // A further renewal may delete more locks or capabilities.
    // Of all sessions. One expires on time only if the others renew as often as it would.
    std::uint32_t shortest_timeout_ms = kMaxSessionTimeoutMs;
    std::uint8_t feature_level = 0;     // The owner's FeatureLevel, since version 0.4.
    std::uint64_t loss_generation = 0;  // For Caller::loss_generation.
  };
  std::vector<InodeNumber> open_inodes;
  std::uint64_t observed_sequence = 0;  // From a reply that was received before `open_inodes` was collected.
  InodeNumber first_orphan = 0;
  std::vector<SessionId> ended_sessions;  // Earlier sessions of the same mount, whose orphans pass to this one.
};

// Does the work of renewals in a tree whose mounts have stopped: ends the expired sessions, and frees what they held.
struct ExpireSessions {
  static constexpr bool kIsMutation = true;
  struct Reply {
    InodeNumber next_orphan = 0;            // As in RenewSession::Reply.
    bool is_finished = false;               // Nothing is left to free.
    std::uint64_t last_renewal = 0;         // The sequence of the latest RenewSession.
    std::vector<SessionId> ended_sessions;  // Those of `checked_sessions` that are not open.
  };
  InodeNumber first_orphan = 0;
  std::vector<SessionId> checked_sessions;
};

// Ends Caller::session, and with it the session's locks and capabilities.
struct CloseSession {
  static constexpr bool kIsMutation = true;
  using Reply = EmptyReply;
};

struct Lock {
  enum class Type : std::uint8_t { unlocked, shared, exclusive };
  Type type = Type::unlocked;
  bool is_flock = false;    // flock and fcntl locks never conflict with each other.
  std::uint64_t owner = 0;  // Unique within the session.
  std::uint64_t first_byte = 0;
  std::uint64_t last_byte = kMaxFileSize;
  std::uint32_t pid = 0;
  SessionId session = 0;  // Ignored in a command.
};

struct LockReply {
  std::optional<Lock> conflict;
  SessionId holding_session = 0;  // Caller::session if the owner holds a lock on this file after the command, else 0.
  std::optional<Attributes> attributes;  // Of the file, if a SetLock has taken a lock.
};

struct TestLock {
  static constexpr bool kIsMutation = false;
  using Reply = LockReply;
  InodeNumber inode = 0;
  Lock lock;
};

// Never waits. On a conflict nothing changes, except that a flock conversion drops the old lock, as in Linux.
struct SetLock {
  static constexpr bool kIsMutation = true;
  using Reply = LockReply;
  InodeNumber inode = 0;
  Lock lock;
};

// Admits the NFS clients in one network. The first rule that matches applies.
struct ExportRule {
  std::string address;  // 16 bytes; an IPv4 address is mapped into ::ffff:0:0/96.
  std::uint8_t prefix_length = 0;
  bool squashes_root = true;
  bool is_read_only = false;
};

struct GetExportRules {
  static constexpr bool kIsMutation = false;
  using Reply = std::vector<ExportRule>;
};

struct SetExportRules {
  static constexpr bool kIsMutation = true;
  using Reply = EmptyReply;
  std::vector<ExportRule> rules;
};

// Stores the default export rules in a tree that has none, so that it counts as exported. The gateway sends it as root
// for each admitted MNT call. On a full node it fails with `no_space` only if the tree has rules already.
struct RecordExport {
  static constexpr bool kIsMutation = true;
  using Reply = EmptyReply;
  // Only an owner of release 0.4 reads these fields. With these defaults it records a mount that no UMNT call ends.
  std::string address;
  bool is_unmount = false;
  bool is_uncounted = true;
};

// One step of counting a file's extents again, after a punch of more than one command can count. Changes no time.
struct RecountExtents {
  static constexpr bool kIsMutation = true;
  using Reply = Attributes;
  InodeNumber inode = 0;
};

// Replaces the grant of Caller::session with one that has a new id, and no lower capability. The owner first recalls
// the grants that conflict with the required capability.
struct AcquireCapability {
  static constexpr bool kIsMutation = true;
  struct Reply {
    Grant grant;
    Attributes attributes;
  };
  InodeNumber inode = 0;
  CapabilityRequest request;
};

struct ReleaseCapabilities {
  static constexpr bool kIsMutation = true;
  using Reply = EmptyReply;
  // Has no effect if a later grant has replaced `grant`.
  struct Release {
    InodeNumber inode = 0;
    GrantId grant = 0;
    bool keeps_attributes = false;  // Lowers the grant to Capability::attributes instead of deleting it.
    // A system call that relies on the grant may still be running. Until the mount's next release, other clients may
    // then cache pages and write them back, but make no other change to the data or the size.
    bool keeps_change_lock = false;
  };
  std::vector<Release> releases;
};

// Asks a mount to lower `grant` to Capability::attributes.
struct Recall {
  InodeNumber inode = 0;
  GrantId grant = 0;
};

// Asks a mount to pass a file's attributes, or a directory's path, on to its kernel, and to send AcknowledgeUpdate.
struct Update {
  Attributes attributes;
  // No mount holds Capability::write, so none is certain to block an AcquireCapability until the acknowledgement.
  bool may_acquire = false;
  std::string name;  // Of a directory, if the owner knows it.
};

struct Notice {
  std::uint64_t id = 0;  // Increases within a generation.
  std::variant<Recall, Update> event;
};

// Waits up to kNoticePollDurationMs for notices to Caller::session that follow `last_notice_id` of `generation`.
struct PollNotices {
  static constexpr bool kIsMutation = false;
  struct Reply {
    std::uint64_t generation = 0;
    std::vector<Notice> notices;
    bool supports_change_locks = false;  // Version 0.5 does not.
  };
  std::uint64_t generation = 0;
  std::uint64_t last_notice_id = 0;
};

struct AcknowledgeUpdate {
  static constexpr bool kIsMutation = false;
  using Reply = EmptyReply;
  std::uint64_t generation = 0;
  std::uint64_t notice_id = 0;
};

// Sends an Update with the current state of `inode` to the other mounts that may use it, and awaits those.
struct AwaitUpdates {
  static constexpr bool kIsMutation = false;
  struct Reply {
    bool is_shared = false;  // There was such a mount.
  };
  InodeNumber inode = 0;
};

template <typename Request>
inline constexpr bool kIsNoticeCommand =
    std::is_same_v<Request, PollNotices> || std::is_same_v<Request, AcknowledgeUpdate> ||
    std::is_same_v<Request, AwaitUpdates>;

using Command =
    std::variant<Lookup, GetAttributes, SetAttributes, Create, Link, Remove, Rename, ReadLink, ListDirectory, Read,
                 Write, Allocate, Seek, GetXattr, ListXattrs, SetXattr, GetUsage, OpenSession, RenewSession,
                 CloseSession, TestLock, SetLock, GetExportRules, SetExportRules, ExpireSessions, RecordExport,
                 RecountExtents, AcquireCapability, ReleaseCapabilities, PollNotices, AcknowledgeUpdate, AwaitUpdates>;

// The encoding of IoRequest::command.
struct FileRequest {
  Caller caller;
  Command command;
};

// What an NFS client compares with its cache, to learn whether its own change was the only one (RFC 1813, section 2.6).
struct PreviousAttributes {
  InodeNumber inode = 0;
  std::uint64_t size = 0;
  Timestamp modify_time = 0;
  Timestamp change_time = 0;
};

struct PendingUpdate {
  Update update;
  std::vector<SessionId> sessions;
};

// The encoding of IoReply::result.
template <typename Reply>
struct FileResponse {
  std::uint32_t error_number = 0;
  std::optional<Reply> reply;
  // For a caller with an export_address: the existing inodes that the command changed, as they were before it.
  // For any other caller, only the file of a SetAttributes with a size.
  std::vector<PreviousAttributes> previous_attributes;
  // A changed file whose `allocated_bytes` is an overestimate. The client sends RecountExtents while this is set.
  std::optional<InodeNumber> overcounted_inode;
  // What other mounts must apply before the change counts as acknowledged. The owner waits for that and clears the
  // list, unless its generation ends first. The client then sends AwaitUpdates.
  std::vector<PendingUpdate> pending_updates;
};

}  // namespace fhv::file
