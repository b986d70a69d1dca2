#pragma once

#include <sys/stat.h>

#include <array>
#include <boost/icl/interval_set.hpp>
#include <list>
#include <map>
#include <set>
#include <unordered_map>

#include "io/descriptor.h"
#include "io/future.h"
#include "volume/file/commands.h"

namespace fhv::file {

using PageRanges = boost::icl::interval_set<std::uint64_t>;  // Of page indexes.
using PageRange = PageRanges::interval_type;

std::size_t get_page_size();

// What a request needs a grant for. Each purpose can wait for more than the earlier ones.
enum class GrantPurpose : std::uint8_t { attributes, pages, change };

struct FileHandle {
  bool is_readable = false;
  bool is_writable = false;
  bool may_dirty_pages = false;
  int writeback_error = 0;                              // Since the handle's last fsync.
  std::unordered_map<pid_t, std::uint64_t> write_ends;  // Of each thread's latest write request.
};

// A thread whose reply has carried a size.
struct SizeCaller {
  pid_t thread = 0;
  std::uint64_t size = 0;
  std::uint64_t last_page_read_id = 0;  // Of the mount, at that reply.
};

// The kernel's copy of a regular file's size. Only the mount's own steps change it: see attribute_sync.h.
struct KernelSize {
  static constexpr std::uint64_t kNone = UINT64_MAX;

  // They differ while the kernel has yet to apply the extension of a write, or a shrink.
  std::uint64_t lower_bound = 0;
  std::uint64_t upper_bound = 0;
  // The caller of a write, or of a setattr, may have yet to apply its reply. It holds the inode's lock until then.
  bool has_pending_extension = false;
  bool has_pending_resize = false;  // The same for a fallocate or a copy, until whose end the kernel ignores probes.
  std::optional<SizeCaller> pending_setattr;
  bool has_pending_shrink = false;  // That setattr lowers the size, and no probe has seen the result.
  // See size_callers.h. No change begins, and no grant is released, while the count is positive.
  std::size_t awaited_caller_count = 0;
  std::uint64_t unconfirmed_setattr_size = KernelSize::kNone;  // Any request that holds the inode's lock confirms it.
  std::uint64_t unconfirmed_getattr_size = KernelSize::kNone;
  bool has_failed_shrink = false;        // The kernel's size may then exceed `upper_bound`.
  std::uint64_t max_truncated_size = 0;  // The highest size from which the open file has shrunk.
  // While the file is closed, the kernel can evict it and restore an earlier size from a delayed reply to a lookup.
  bool has_changed = false;
  bool needs_confirmation = false;
  bool is_raising = false;
  // The earlier sizes of the file that a caller may have read as the offset of an append that it has yet to send.
  std::set<std::uint64_t> former_values;

  bool has_pending_reply() const { return has_pending_extension || has_pending_resize || pending_setattr; }
};

// The mode and the owner with which the kernel checks permissions.
struct KernelPermissions {
  InodePermissions confirmed;
  bool is_outdated = false;  // The kernel may have other values than the latest.
  // Another client has changed them, or the uid or gid, and a request that was checked before that may still arrive.
  bool has_recent_change = false;
  bool has_recent_owner_change = false;
};

// What the mount records about one inode of its kernel.
struct CachedInode {
  bool is_regular() const { return S_ISREG(latest.mode); }
  bool is_open() const { return opening_count > 0 || !handles.empty(); }
  // The capability under which the kernel may cache pages.
  Capability get_page_capability() const { return dirtying_handle_count > 0 ? Capability::write : Capability::read; }
  Capability get_required_capability(GrantPurpose purpose) const;
  bool has_grant_for(GrantPurpose purpose) const;
  // A probe that lowers the size drops the pages beyond it. That can wait for a page read, so the mount must be able to
  // answer those, and the file must not grow meanwhile.
  bool may_lower_size() const;
  // True if a probe has something to apply.
  bool needs_probe() const;
  // True if the kernel may have taken `value` for the end of the file, although it is not.
  bool is_stale_size(std::uint64_t value) const;
  // For a step of the mount, which an append does not await.
  void replace_upper_bound(std::uint64_t value);
  // Call it before the reply to a request that holds the inode's lock, under which each append reads the size.
  void forget_former_sizes();
  // If a shrink overtakes a page read, recent kernels fill the page with zeros and cache it, without a request. Returns
  // the pages of that kind which the latest size could expose.
  PageRange get_unrequested_pages() const;

  const InodeNumber inode;
  Attributes latest;         // The state with the highest change time that the owner has reported.
  bool may_be_lost = false;  // An accepted loss may have removed `latest`, so any state replaces it.
  std::uint64_t lookup_count = 0;
  EntryName entry;  // Of a directory.
  std::size_t relocation_count = 0;

  KernelSize size;
  KernelPermissions permissions;
  bool is_unreachable = false;  // The last probe has failed, so only callers' replies pass changes on.
  bool is_sync_requested = false;
  bool is_syncing = false;
  bool is_probing = false;
  bool is_probe_answered = false;
  // The size of a running probe that has lost its grant. It can be waiting for the pages from there on, and then zeroes
  // or drops them, although the file may have changed. The kernel keeps this size until they are dropped again.
  std::optional<std::uint64_t> stale_probe_size;
  std::uint64_t started_sync_count = 0;
  std::uint64_t finished_sync_count = 0;
  std::uint64_t applied_probe_count = 0;

  std::optional<Future<int>> barrier;  // The latest probe for the inode's lock.
  std::size_t held_barrier_count = 0;

  std::size_t opening_count = 0;
  std::map<std::uint64_t, FileHandle> handles;
  std::size_t readable_handle_count = 0;
  std::size_t writable_handle_count = 0;
  std::size_t dirtying_handle_count = 0;
  bool may_lose_stores = false;  // Until that count is 0.
  bool has_page_reads = false;   // The kernel has sent one since `handles` was empty.
  bool may_be_mapped = false;  // The kernel has read a page since that count was 0. It then counts in MappingRegistry.

  Grant grant;
  bool has_unknown_change = false;  // Of this mount, so `latest` is unreliable until the next grant.
  // A call that has begun a change may send further requests, before which no other client may change the file.
  bool may_continue_change = false;
  // The thread and the errno value of a failed prepare_resize, whose result the kernel ignores.
  std::optional<std::pair<pid_t, int>> failed_resize;
  std::array<std::optional<Future<int>>, 3> acquisitions;  // The latest one for each GrantPurpose.
  bool is_acquiring_in_background = false;
  bool is_releasing = false;
  bool is_idle_release_scheduled = false;
  std::shared_ptr<UniqueDescriptor> mount_clone;  // Held from an open until the release of the grant.

  // The requests that hold the inode's lock, those of them during which the kernel may ignore attributes, and those
  // that have passed FileChange::begin.
  std::size_t locking_request_count = 0;
  std::size_t resize_count = 0;
  std::size_t running_change_count = 0;

  PageRanges cached_pages;                 // Those that the mount supplies or has supplied, and has not seen dropped.
  PageRanges waiting_pages;                // Those that waiting reads have locked.
  PageRanges unrequested_pages;            // Those of get_unrequested_pages that no read has supplied since.
  std::list<PageRange> blocked_pages;      // No read may supply these.
  std::optional<Instant> first_page_time;  // Under the current grant.
  std::size_t page_read_count = 0;
  std::size_t waiting_read_count = 0;
  std::size_t writeback_count = 0;
  std::size_t stale_drop_count = 0;  // While it is positive, pages may remain from a lost grant.
  // Those may be written back if the file still has this change time.
  std::optional<Timestamp> stale_page_time;

  Signal changed;  // For all of the above.
};

using InodePointer = std::shared_ptr<CachedInode>;

// An entry lasts while the kernel has a lookup of it, or a task has a pointer. The table must outlive those tasks.
class InodeTable {
 public:
  InodeTable();
  InodeTable(const InodeTable&) = delete;

  InodePointer get_inode(InodeNumber inode);  // Creates a missing entry.
  InodePointer find_inode(InodeNumber inode) const;
  std::vector<InodePointer> list_inodes() const;

  // Call it before each reply that gives `file` to the kernel, which takes the first such attributes unconditionally.
  void add_lookup(const InodePointer& file);
  void remove_lookups(InodeNumber inode, std::uint64_t lookup_count);

 private:
  std::unordered_map<InodeNumber, std::weak_ptr<CachedInode>> entries_;
  std::unordered_map<InodeNumber, InodePointer> kernel_references_;
};

}  // namespace fhv::file
