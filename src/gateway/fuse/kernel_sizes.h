#pragma once

#include <sys/types.h>

#include <unordered_map>

#include "base/ids.h"
#include "io/scheduler.h"
#include "volume/file/commands.h"

namespace fhv::file {

// The offsets from `first` to `last`, inclusive.
struct OffsetRange {
  std::uint64_t first = 0;
  std::uint64_t last = 0;
  bool operator==(const OffsetRange&) const = default;
};

// A reply that may change the kernel's size. Its thread then zeroes the cached bytes beyond an offset in `offsets`,
// after any delay, and even those of a page that has been read at a larger size meanwhile.
struct PendingZeroing {
  pid_t thread = 0;  // 0 stands for any number of unidentified threads.
  OffsetRange offsets;
  bool holds_inode_lock = false;
  std::uint64_t id = 0;
  bool is_awaited = false;  // For a setattr or another client's truncation: a growth must await or report it.
  // No page was cached at the reply, so the thread has few pages to drop.
  bool precedes_mapping = false;
  Timestamp change_time = 0;  // If `is_awaited`, no growth beyond `offsets` precedes it.
  Instant assumed_end{};      // Set once it is reported. The thread counts as running until then.
};

// Tracks the values that the kernel's copy of each regular file's size can have. It cannot be known exactly, since the
// kernel ignores a reply during which another one has changed the inode.
class KernelSizes {
 public:
  // Call it before each reply that gives `file` to the kernel, which takes the first such size unconditionally.
  void add_lookup(const Attributes& file);
  void remove_lookups(InodeNumber inode, std::uint64_t lookup_count);
  void add_handle(InodeNumber inode);
  void remove_handle(InodeNumber inode);
  bool is_open(InodeNumber inode) const;

  // Call it before each reply that can set the kernel's size to that of `file`.
  void record_size(const Attributes& file);
  // The same for the reply to a setattr of `thread`, which the kernel never ignores. The file had `previous_size`.
  void record_exact_size(const Attributes& file, pid_t thread, std::uint64_t previous_size);
  // Call it before each reply after which the kernel's size is at least `end`.
  void record_extension(InodeNumber inode, std::uint64_t end);
  // True if the kernel's size has reached `size` already. An extension counts only after a raise, since the kernel
  // applies it when its caller next runs.
  bool is_at_least(InodeNumber inode, std::uint64_t size) const;
  // Returns the kernel's size of an open file, if only one is possible.
  std::optional<std::uint64_t> find_exact_size(InodeNumber inode) const;

  // True if the kernel's size exceeds that of `file`, and no later growth explains that.
  bool has_shrunk(const Attributes& file) const;
  // True if the kernel's size may exceed that of `file`.
  bool may_have_shrunk(const Attributes& file) const;
  // True if `file` is open, and a later state of it with a larger size is known.
  bool has_grown_since(const Attributes& file) const;
  std::uint64_t get_latest_size(InodeNumber inode) const;
  std::uint64_t get_upper_bound(InodeNumber inode) const;

  Timestamp get_latest_time(InodeNumber inode) const;
  // `previous_time` is get_latest_time from before the fetch of `file`. If `file` is older, an accepted loss has
  // removed the later changes. It then forgets their times, and returns true.
  bool discard_lost_changes(const Attributes& file, Timestamp previous_time);

  // Changes with each raise and extension.
  std::uint64_t get_growth_count(InodeNumber inode) const;
  // Call it for a request that holds the inode's lock, once the kernel's size is known not to exceed that of `file`.
  // `growth_count` is from before that observation.
  void confirm_upper_bound(const Attributes& file, std::uint64_t growth_count);

  // True if the kernel's size may be below that of `file`. With `trusts_extensions`, a size that the kernel is about to
  // reach needs no raise.
  bool needs_raise(const Attributes& file, bool trusts_extensions = true) const;
  // Returns the latest known size if `file` needs a raise. The caller must then raise the kernel's size to it, and call
  // end_raise.
  std::optional<std::uint64_t> begin_raise(const Attributes& file, bool trusts_extensions = true);
  void end_raise(InodeNumber inode, std::uint64_t size);
  bool is_raising(InodeNumber inode) const;
  // Returns true if a reply since the last call may still lower the kernel's size. Call it after begin_raise.
  bool take_pending_shrink(InodeNumber inode);

  // Call it for a request that holds the inode's lock. An append reads the size under that lock, so none can arrive
  // later with an earlier size.
  void discard_earlier_sizes(const Attributes& file);
  // The next part of a split append starts at `offset`.
  void add_append_offset(InodeNumber inode, std::uint64_t offset);
  // True if the kernel may have chosen `offset` as the end of the file.
  bool may_be_append_offset(InodeNumber inode, std::uint64_t offset) const;

  // Call it before record_size, for a reply to `thread` that the kernel may apply. With `may_truncate`, the zeroing is
  // awaited even if an earlier reply had that size.
  void record_possible_zeroing(const Attributes& file, pid_t thread, bool precedes_mapping = false,
                               bool may_truncate = false);
  // A request of `thread` shows that it has processed its earlier replies.
  void record_request(InodeNumber inode, pid_t thread);
  // A request that holds the inode's lock shows the same for every setattr.
  void record_inode_lock(InodeNumber inode);
  // True if `file` extends beyond an offset from which the thread of a setattr may have yet to drop pages.
  bool overtakes_setattr(const Attributes& file) const;
  // Call it after record_exact_size, if the setattr has set the size.
  void record_truncation(const Attributes& file);
  // True if `file` has grown since a truncation by this mount whose thread may still be dropping pages.
  bool overtakes_truncation(const Attributes& file) const;
  // Call it once the kernel has applied `file` or later attributes, which it does not do during a truncation.
  void confirm_truncation(const Attributes& file);
  std::vector<PendingZeroing> list_zeroings(InodeNumber inode) const;
  void remove_zeroing(InodeNumber inode, std::uint64_t id);
  void stop_awaiting_zeroing(InodeNumber inode, std::uint64_t id, Instant assumed_end = {});
  // Returns the latest assumed_end of the zeroings that start below `end`.
  Instant get_assumed_zeroing_end(InodeNumber inode, std::uint64_t end = kMaxFileSize) const;
  // The mark lasts until the last handle of the open file `inode` is removed.
  void mark_sqlite_database(InodeNumber inode) { files_.at(inode).is_sqlite_database = true; }
  bool is_sqlite_database(InodeNumber inode) const { return files_.at(inode).is_sqlite_database; }

  // `generation` is the volume's, as known before the read.
  void record_page_read(InodeNumber inode, Generation generation);
  // Call it for a page read that has fetched the data of `file` up to `end`.
  void record_page_data(const Attributes& file, std::uint64_t end);
  // Call it for a short read whose pages stay accessible up to `end`, since the kernel keeps its size.
  void record_padded_pages(InodeNumber inode, std::uint64_t end);
  // Call it before all pages are dropped.
  void record_page_invalidation(InodeNumber inode) { files_.at(inode).cached_end = 0; }
  // True if a cached page may have data beyond the size of `file`, and no later growth explains that.
  bool may_have_truncated_pages(const Attributes& file) const;
  bool may_have_cached_pages(InodeNumber inode) const;
  // True if a cached page may lack another client's change at `change_time`.
  bool may_have_pages_before(InodeNumber inode, Timestamp change_time) const;
  // True if a cached page may be from another generation. It can then have writes that an accepted loss has removed,
  // which change times no longer show after the file's next change.
  bool may_have_pages_of_other_generation(InodeNumber inode, Generation generation) const;
  void record_current_pages(const Attributes& file, Generation generation);

 private:
  static constexpr std::size_t kMaxOffsetCount = 16;
  static constexpr std::size_t kMaxZeroingCount = 64;

  struct File {
    void record_latest(const Attributes& file);
    void add_offset(std::uint64_t offset);
    void discard_earlier_offsets();

    std::uint64_t lower_bound = 0;
    std::uint64_t confirmed_bound = 0;  // Without extensions.
    std::uint64_t min_size = 0;         // Of all that the kernel has received since it has held the inode.
    std::uint64_t upper_bound = 0;      // Without cancelled replies.
    std::uint64_t raise_limit = 0;      // The smallest size that may have followed a raise in progress.
    std::uint64_t setattr_size = 0;     // In the reply to the last setattr.
    std::uint64_t cached_end = 0;       // No cached page has data beyond it.
    // The possible offsets of an append, sorted. At kMaxOffsetCount, so is every value between two of them.
    std::vector<std::uint64_t> offsets;
    std::vector<PendingZeroing> zeroings;
    std::optional<Timestamp> truncation_time;  // The change time after a truncation that may be in progress.
    std::uint64_t latest_size = 0;
    Timestamp latest_time = std::numeric_limits<Timestamp>::min();
    // The kernel ignores attributes with an earlier change time, since a later reply has overtaken them.
    Timestamp min_time = std::numeric_limits<Timestamp>::min();
    Timestamp page_time = 0;  // The cached pages have all changes of other clients up to this change time.
    Generation page_generation = 0;
    std::uint64_t lookup_count = 0;
    std::uint64_t growth_count = 0;
    std::uint32_t handle_count = 0;
    std::uint32_t raise_count = 0;
    bool is_sqlite_database = false;
    bool has_read_pages = false;
    bool has_pending_shrink = false;
  };

  File* find_file(InodeNumber inode);
  const File* find_file(InodeNumber inode) const;
  void erase_if_unused(InodeNumber inode);

  std::unordered_map<InodeNumber, File> files_;
  std::uint64_t last_zeroing_id_ = 0;
};

}  // namespace fhv::file
