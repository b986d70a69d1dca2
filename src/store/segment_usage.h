#pragma once

#include <set>
#include <unordered_map>

#include "base/codec.h"
#include "store/frame.h"
#include "store/index_schema.h"
#include "store/store.h"
#include "store/table.h"

namespace fhv::store {

// An address range whose data was stored in a segment. Parts of it may have been overwritten since.
struct SummaryEntry {
  CopyId copy = 0;
  ExtentRange range;
};

// Tracks what refers to each segment. Live bytes are those that the extent index refers to. A pin is a reference from
// memory: a tail, a read or a write in progress.
class SegmentUsage {
 public:
  // Pins a range for its lifetime.
  class Pin {
   public:
    Pin(SegmentUsage& usage, StreamRange range) : usage_(&usage), range_(range) { usage.change_pins(range, 1); }
    Pin(Pin&& other) noexcept : usage_(other.usage_), range_(std::exchange(other.range_, {})) {}
    ~Pin() { usage_->change_pins(range_, -1); }
    StreamRange get_range() const { return range_; }

   private:
    SegmentUsage* usage_;
    StreamRange range_;
  };
  // Also counts the range in one of the totals.
  class CountedPin {
   public:
    CountedPin(SegmentUsage& usage, StreamRange range, std::uint64_t& total) : total_(&total), pin_(usage, range) {
      total += range.length;
    }
    CountedPin(CountedPin&&) noexcept = default;
    ~CountedPin() { *total_ -= get_range().length; }
    StreamRange get_range() const { return pin_.get_range(); }

   private:
    std::uint64_t* total_;
    Pin pin_;
  };
  // For written data that has not all reached the extent index.
  struct DeferredPin : CountedPin {
    DeferredPin(SegmentUsage& usage, StreamRange range) : CountedPin(usage, range, usage.deferred_bytes_) {}
  };
  // For the data of a mutation that is not applied.
  struct TailPin : CountedPin {
    TailPin(SegmentUsage& usage, StreamRange range) : CountedPin(usage, range, usage.tail_bytes_) {}
  };
  // Tells whether nothing more will be appended to a segment.
  using SealedPredicate = std::function<bool(SegmentId)>;

  // Segments are ranked by their live bytes in this many steps. It is coarse, so that few overwrites reorder them.
  static constexpr std::uint64_t kRankCount = 32;
  // Bounds the segments of one step on the event loop.
  static constexpr std::size_t kSegmentsPerStep = 256;
  static constexpr std::size_t kSavesPerStep = 32;

  SegmentUsage(const Layout& layout, Table& table) : layout_(layout), table_(table) {}

  void load(std::uint64_t checkpoint_number);
  // Writes the changes since the last call to the table, as part of checkpoint `checkpoint_number`. Precondition:
  // !has_queued_removals().
  void save(std::uint64_t checkpoint_number);
  // Does one step of that in advance.
  void save_step();
  // About how many steps the changes so far need.
  std::size_t get_save_step_count() const {
    return (dirty_segments_.size() + unsaved_entry_count_ / kEntriesPerSegment) / kSavesPerStep;
  }

  void add_segment(SegmentId segment) { get_entry(segment); }
  void remove_segment(SegmentId segment);
  // Whether no segment of `range` has been removed.
  bool has_segments(StreamRange range) const;
  std::uint64_t get_segment_count() const { return entries_.size(); }
  std::uint64_t get_live_bytes() const { return live_bytes_; }
  std::uint64_t get_deferred_bytes() const { return deferred_bytes_; }
  std::uint64_t get_tail_bytes() const { return tail_bytes_; }
  // Returns the lowest id from `first` on that is above every known segment below `limit`.
  SegmentId find_unused_id(SegmentId first, SegmentId limit) const;

  // The data of `owner` is stored from `position` on.
  void add_live_data(Position position, SummaryEntry owner);
  void remove_live_data(StreamRange range);
  // Defers remove_live_data for each of `ranges`.
  void queue_removals(const std::vector<StreamRange>& ranges);
  bool has_queued_removals() const { return !queued_removals_.empty(); }
  void run_removal_step();

  // Returns at most kSegmentsPerStep of them.
  std::vector<SegmentId> find_unreferenced(const SealedPredicate& is_sealed) const;
  // Returns the sealed segment with the fewest live bytes, if they are at most `max_live_fraction` of it and checkpoint
  // `committed_number` holds its whole summary. It is not returned again unless it gains live data. A segment that fell
  // below half live after `max_halved_time` is skipped, since a sequential overwrite may be about to empty it.
  // So is a pinned one, whose relocation would take space and free none.
  std::optional<SegmentId> take_victim(double max_live_fraction, std::uint64_t committed_number,
                                       Instant max_halved_time, const SealedPredicate& is_sealed);
  // Makes a segment that take_victim returned eligible again.
  void return_victim(SegmentId segment) { get_entry(segment).is_collected = false; }

  static Result<std::vector<SummaryEntry>> read_summary(Table& table, SegmentId segment);

 private:
  // Saving this many summary entries costs about as much as saving a segment's live bytes.
  static constexpr std::size_t kEntriesPerSegment = 16;

  struct Entry {
    std::uint64_t live_bytes = 0;
    std::int64_t pin_count = 0;
    std::uint64_t summary_checkpoint = 0;  // The first checkpoint that holds the whole summary.
    Instant halved_time = Instant::min();
    bool is_dirty = false;
    bool is_collected = false;
  };

  Entry& get_entry(SegmentId segment);
  // Returns the number of entries.
  std::size_t save_summary(SegmentId segment);
  void change_pins(StreamRange range, int difference);
  void set_live_bytes(SegmentId segment, Entry& entry, std::uint64_t live_bytes);
  std::uint64_t get_rank(std::uint64_t live_bytes) const;

  const Layout& layout_;
  Table& table_;
  std::unordered_map<SegmentId, Entry> entries_;
  std::set<std::pair<std::uint64_t, SegmentId>> ranking_;  // By get_rank.
  std::uint64_t live_bytes_ = 0;
  std::uint64_t deferred_bytes_ = 0;
  std::uint64_t tail_bytes_ = 0;
  std::vector<SegmentId> dirty_segments_;  // It may name removed segments.
  std::vector<StreamRange> queued_removals_;
  std::map<SegmentId, std::vector<SummaryEntry>> unsaved_summaries_;
  std::uint64_t summary_part_count_ = 0;
  std::uint64_t unsaved_entry_count_ = 0;
  std::uint64_t next_checkpoint_ = 0;
};

}  // namespace fhv::store
