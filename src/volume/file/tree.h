#pragma once

// The stored form of a file tree, shared by the command implementations. Numbers in keys are big endian.
//
//   i INODE              Inode             c INODE   the bytes of an inline file, or a link target
//   n DIRECTORY NAME     NameRecord        x INODE   extended attributes
//   p DIRECTORY COOKIE   PositionRecord    l INODE   locks
//   s SESSION            a mount session   o INODE   the sessions that may have an unlinked file open
//   d SESSION            an expired session, whose mount may still return
//   t                    the service clock e         export rules
//   r                    the sequence of the latest restore
//   k INODE              the capabilities of mounts
//
// The data of a file that is not inline is the extent object with its inode number, and ends at or before its size.

#include <sys/stat.h>
#include <unistd.h>

#include "base/codec.h"
#include "volume/file/permissions.h"
#include "volume/transaction.h"

namespace fhv::file {

inline constexpr std::uint8_t kFormatVersion = 1;
// The cookies of "." and ".." are 1 and 2.
inline constexpr std::uint64_t kFirstEntryCookie = 3;
// Like /tmp, the root of an empty volume lets every user create files.
inline constexpr std::uint32_t kInitialRootMode = S_IFDIR | S_ISVTX | ACCESSPERMS;

enum class KeyType : char {
  content = 'c',
  expired_session = 'd',
  export_rules = 'e',
  inode = 'i',
  capabilities = 'k',
  locks = 'l',
  name = 'n',
  orphan = 'o',
  position = 'p',
  restore = 'r',
  session = 's',
  service_clock = 't',
  loss_offset = 'u',
  xattrs = 'x',
};

std::string make_key(KeyType type, std::uint64_t number = 0);
// The inverse of make_key. Returns 0 for a key of another length.
std::uint64_t parse_key_number(std::string_view key);
std::string make_name_key(const EntryName& entry);
std::string make_position_key(InodeNumber directory, std::uint64_t cookie);

// Only version 0.5 sets or reads it.
struct WritebackRun {
  SessionId session = 0;
  Timestamp first_change_time = 0;
  Timestamp last_change_time = 0;
};

// The progress of RecountExtents: `allocated_bytes` counts the file's extents outside [start, end).
struct ExtentRecount {
  std::uint64_t start = 0;
  std::uint64_t end = 0;
  std::uint64_t allocated_bytes = 0;
};

struct Inode {
  Attributes attributes;
  InodeNumber parent = 0;  // This and the next two fields describe a directory.
  std::uint64_t entry_count = 0;
  std::uint64_t next_cookie = kFirstEntryCookie;
  bool is_inline = true;  // The content key holds the first `allocated_bytes` bytes, and the rest are zeros.
  bool has_xattrs = false;
  std::optional<std::uint64_t> create_verifier;
  std::optional<WritebackRun> writeback_run;
  // Of a regular file: only the mount with the first session `last_writer` has changed its data after
  // `foreign_change_time`.
  SessionId last_writer = 0;
  Timestamp foreign_change_time = 0;
  // Of the root: no owner before release 0.4, which records no NFS mount, has stored this record.
  bool are_mounts_counted = false;
  std::optional<ExtentRecount> recount;
  // Of a regular file: its data has not changed after this change time. 0 stands for the current one.
  Timestamp data_change_time = 0;
};

struct NameRecord {
  InodeNumber inode = 0;
  std::uint64_t cookie = 0;
};

// A regular file that a mutation has loaded.
struct AccessedFile {
  Attributes loaded;
  std::optional<Attributes> stored;
  bool has_changed_data = false;  // Or the size.
  bool is_writeback = false;
};

// One command's access to the tree. A command that fails with an errno value must not have changed any file.
class Tree {
 public:
  Tree(Transaction& transaction, Caller caller, const Bytes& payload);

  // A record that cannot be decoded reads as missing and sets `format_error`, which discards the transaction.
  template <typename Record>
  std::optional<Record> load_record(const std::string& key) {
    const std::optional<Bytes> value = transaction.get_value(key);
    return value ? decode_record<Record>(key, *value) : std::nullopt;
  }
  template <typename Record>
  std::vector<Record> scan_records(const std::string& start, const std::string& end, std::size_t max_count) {
    std::vector<Record> records;
    for (const KeyValue& pair : transaction.scan_keys(start, end, max_count)) {
      if (auto record = decode_record<Record>(pair.key, pair.value)) records.push_back(std::move(*record));
    }
    return records;
  }
  template <typename Record>
  void store_record(std::string key, const Record& record) {
    Encoder encoder;
    encoder.write(kFormatVersion);
    encoder.write(record);
    Bytes value = std::move(encoder).finish_contiguous();
    stored_bytes_ += value.size();
    transaction.put_value(std::move(key), std::move(value));
  }
  // If true, the command leaves its remaining cleanup to the next one, so that it fits into a full node's reserve.
  bool is_cleanup_limit_reached() const { return stored_bytes_ >= kMaxCleanupBytes; }

  // Fails with ESTALE if the inode does not exist.
  FileResult<Inode> load_inode(InodeNumber number);
  void store_inode(const Inode& inode);
  // Deletes the inode with its data, extended attributes and locks.
  void free_inode(const Inode& inode);

  // The transaction's sequence, as clients see it in inode numbers, session ids and restore sequences. Unlike the
  // sequence itself, it also exceeds those of the mutations that an accepted loss has removed, and in a clone
  // those of its source. Precondition: the transaction is not read-only.
  Sequence get_unique_sequence();

  void update_change_time(Inode& inode) const;
  // Updates the change time too.
  void update_modify_time(Inode& inode, bool is_writeback = false);
  // The current time, for the modification or access time of `inode`. Precondition: its change time is updated.
  Timestamp get_file_time(const Inode& inode) const;
  // As in Read::Reply.
  Timestamp get_foreign_change_time(const Inode& inode) const;
  // What the quota counts: the head's keys and extents, also those on data shards.
  std::uint64_t get_used_bytes() const { return transaction.get_allocated_bytes() + transaction.get_remote_bytes(); }
  // Fails with EDQUOT if the volume cannot grow by `byte_count` within its quota, and with ENOSPC if a copy is full.
  FileResult<void> check_quota(std::uint64_t byte_count) const;

  Transaction& transaction;
  Caller caller;
  bool is_export_read_only = false;
  const Bytes& payload;
  const Timestamp current_time;
  std::optional<Error> format_error;
  std::vector<PreviousAttributes> previous_attributes;  // See FileResponse.
  std::optional<InodeNumber> overcounted_inode;         // See FileResponse.
  std::vector<PendingUpdate> pending_updates;           // See FileResponse.
  std::vector<AccessedFile> accessed_files;
  std::optional<Error> capability_error;  // From make_conflict_error. It discards the transaction.

 private:
  template <typename Record>
  std::optional<Record> decode_record(const std::string& key, const Bytes& value) {
    if (!value.empty() && value.data()[0] == kFormatVersion) {
      if (Result<Record> record = decode<Record>(value.view().substr(1))) return std::move(*record);
    }
    report_format_error(key, value);
    return std::nullopt;
  }
  void report_format_error(const std::string& key, const Bytes& value);

  static constexpr std::size_t kMaxCleanupBytes = 64 * kKiB;

  std::vector<PreviousAttributes> loaded_attributes_;  // In load order.
  std::size_t stored_bytes_ = 0;
};

// Sets the size, discarding the data beyond it. The caller stores `inode`.
void resize_file(Tree& tree, Inode& inode, std::uint64_t size);
// Precondition: check_changes succeeded. The caller stores `inode`.
void apply_changes(Tree& tree, Inode& inode, const AttributeChanges& changes);

// Returns the sequence at which the tree's latest restore began, or 0.
Sequence get_restore_sequence(Tree& tree);
bool is_session_open(Tree& tree, SessionId session);
std::uint32_t get_longest_session_timeout_ms(Tree& tree);  // 0 without a session.
// Disposes of a regular file or symbolic link whose last link was removed. Returns true if it is retained for a
// session.
bool release_unlinked_file(Tree& tree, const Inode& inode, const OpenInodes& open_inodes);
bool is_orphan_held_by_caller(Tree& tree, InodeNumber inode);
// Deletes the locks of ended sessions from one page of the files from `first_inode` on. Returns the next `first_inode`.
// 0 stands for the end.
InodeNumber delete_obsolete_locks(Tree& tree, InodeNumber first_inode);

// The open sessions with OpenSession::polls_notices.
std::vector<SessionId> list_polling_sessions(Tree& tree);

FileResult<void> check_capability_request(const Caller& caller, const CapabilityRequest& request);
// Precondition: check_capability_request succeeded. Sets Tree::capability_error on a conflict.
Grant grant_capability(Tree& tree, InodeNumber inode, const CapabilityRequest& request);
// Call it after a successful mutation. Sets Tree::capability_error if that has changed data which a session other than
// `changing_session` may cache, and adds the updates for such sessions.
void check_capabilities(Tree& tree, SessionId changing_session);
// For a directory that now has the `name`. A kernel enters a directory without a request, so every mount gets it.
void add_directory_update(Tree& tree, const Attributes& directory, std::string name);
// Like delete_obsolete_locks.
InodeNumber delete_obsolete_capabilities(Tree& tree, InodeNumber first_inode);

// Checks Caller::export_address against the export rules, and squashes root in `tree.caller`.
FileResult<void> apply_export_rules(Tree& tree, bool is_mutation);

FileResult<Lookup::Reply> run_command(Tree& tree, const Lookup& command);
FileResult<GetAttributes::Reply> run_command(Tree& tree, const GetAttributes& command);
FileResult<SetAttributes::Reply> run_command(Tree& tree, const SetAttributes& command);
FileResult<Create::Reply> run_command(Tree& tree, const Create& command);
FileResult<Link::Reply> run_command(Tree& tree, const Link& command);
FileResult<Remove::Reply> run_command(Tree& tree, const Remove& command);
FileResult<Rename::Reply> run_command(Tree& tree, const Rename& command);
FileResult<ReadLink::Reply> run_command(Tree& tree, const ReadLink& command);
FileResult<ListDirectory::Reply> run_command(Tree& tree, const ListDirectory& command);
FileResult<Read::Reply> run_command(Tree& tree, const Read& command);
FileResult<Write::Reply> run_command(Tree& tree, const Write& command);
FileResult<Allocate::Reply> run_command(Tree& tree, const Allocate& command);
FileResult<RecountExtents::Reply> run_command(Tree& tree, const RecountExtents& command);
FileResult<Seek::Reply> run_command(Tree& tree, const Seek& command);
FileResult<GetXattr::Reply> run_command(Tree& tree, const GetXattr& command);
FileResult<ListXattrs::Reply> run_command(Tree& tree, const ListXattrs& command);
FileResult<SetXattr::Reply> run_command(Tree& tree, const SetXattr& command);
FileResult<GetUsage::Reply> run_command(Tree& tree, const GetUsage& command);
FileResult<OpenSession::Reply> run_command(Tree& tree, const OpenSession& command);
FileResult<RenewSession::Reply> run_command(Tree& tree, const RenewSession& command);
FileResult<ExpireSessions::Reply> run_command(Tree& tree, const ExpireSessions& command);
FileResult<CloseSession::Reply> run_command(Tree& tree, const CloseSession& command);
FileResult<AcquireCapability::Reply> run_command(Tree& tree, const AcquireCapability& command);
FileResult<ReleaseCapabilities::Reply> run_command(Tree& tree, const ReleaseCapabilities& command);
FileResult<PollNotices::Reply> run_command(Tree& tree, const PollNotices& command);
FileResult<AcknowledgeUpdate::Reply> run_command(Tree& tree, const AcknowledgeUpdate& command);
FileResult<AwaitUpdates::Reply> run_command(Tree& tree, const AwaitUpdates& command);
FileResult<TestLock::Reply> run_command(Tree& tree, const TestLock& command);
FileResult<SetLock::Reply> run_command(Tree& tree, const SetLock& command);
FileResult<GetExportRules::Reply> run_command(Tree& tree, const GetExportRules& command);
FileResult<SetExportRules::Reply> run_command(Tree& tree, const SetExportRules& command);
FileResult<RecordExport::Reply> run_command(Tree& tree, const RecordExport& command);

}  // namespace fhv::file
