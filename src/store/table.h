#pragma once

#include <optional>

#include "store/database.h"
#include "store/empty_ranges.h"
#include "store/read_mode.h"

namespace fhv::store {

// An ordered map: one family of the last checkpoint, overlaid with the changes since. A change costs no I/O, and a key
// that is rewritten reaches the database once per checkpoint. Not thread-safe; a worker thread uses its own Table.
//
// After a database error, reads miss entries, so callers must check take_status before they use the results.
class Table {
 public:
  // A read that failed in ReadMode::cached.
  struct Miss {
    Family family = Family::extents;
    std::string start;
    std::optional<std::string> end;  // Absent for the lookup of one key.
    std::optional<StampFilter> filter;
    std::uint64_t byte_count = 0;  // How far a cursor had come.
    // The cursor has met too many deleted keys, and stopped at `start`. A further one continues where it has stopped.
    bool is_at_deletions = false;
  };

  // A table at one instant, for another thread. It is exact only within the ranges that copy_changes has covered.
  struct Image {
    DatabaseSnapshot snapshot;
    std::shared_ptr<const WriteBuffer> frozen;
    std::shared_ptr<WriteBuffer> active;
  };
  struct CopyLimit {
    std::size_t entry_count = 0;
    std::size_t byte_count = 0;
  };

  // Iterates over the entries in [start, end). Any change to the table invalidates it.
  class Cursor {
   public:
    // With `filter`, the entries that it does not select may be skipped or outdated.
    Cursor(Table& table, std::string_view start, std::string_view end, std::optional<StampFilter> filter = {});
    Cursor(Table& table, const KeyRange& range) : Cursor(table, range.start, range.end) {}
    Cursor(const Cursor&) = delete;
    Cursor& operator=(const Cursor&) = delete;
    ~Cursor();

    bool is_valid() const { return is_valid_; }
    std::string_view get_key() const { return key_; }
    std::string_view get_value() const { return value_; }
    void advance();

   private:
    // Precondition: the frozen buffer's iterator is at `start`.
    void seek_database(std::string_view start);
    void record_database_step(bool has_entry);
    // Sets key_ to the lowest key of any source, and returns the newest buffered entry with that key, if any.
    const WriteBuffer::Entry* find_next_entry();
    // Unless it is empty, `known_gap_start` is a key from which no entry has been live.
    void select_entry(std::string_view known_gap_start = {});
    // True if the gaps between live entries are remembered, and count against the table's budget.
    bool tracks_gaps() const;
    void stop_in_gap();
    // Moves every source past key_.
    void skip_key();
    // Returns false if the entry, read through the filter, is selected but outdated.
    bool verify_filtered_entry();

    Table& table_;
    std::optional<StampFilter> filter_;
    std::string start_;  // Only in ReadMode::cached.
    std::string end_;
    std::uint64_t byte_count_ = 0;
    std::unique_ptr<DatabaseIterator> iterator_;
    bool has_database_entry_ = false;
    std::optional<std::string> stop_key_;           // iterator_ has no further entry below it, and has stopped there.
    std::optional<std::string_view> seek_limit_;    // Where iterator_ stops, if that is before end_.
    std::array<WriteBuffer::Iterator, 2> buffers_;  // Oldest first.
    std::string_view key_, value_;
    bool is_valid_ = false;
  };

  Table(const Database& database, Family family) : database_(database), family_(family) {}

  void set_read_mode(ReadMode mode) { read_mode_ = mode; }
  // Moves the misses since the last call to `misses`, and renews the budget for stepping over deleted keys.
  void take_misses(std::vector<Miss>& misses);
  // Repeats a miss and reads ahead of it, so that the blocks are in memory. Blocks.
  static void load_miss(const Database& database, const Miss& miss);

  // Whether find_value needs no search of the database.
  bool is_buffered(std::string_view key) const {
    return active_->find_entry(key) != nullptr || frozen_->find_entry(key) != nullptr;
  }
  // The result is valid until the next call on the table.
  std::optional<std::string_view> find_value(std::string_view key);
  // The value is the concatenation of `value` and `suffix`.
  void put_value(std::string_view key, std::string_view value, std::string_view suffix = {}) {
    active_->put_value(key, value, suffix);
    empty_ranges_.remove_key(key);
  }
  void delete_key(std::string_view key) { active_->delete_key(key); }
  // True if no key in `range` is live, or has been deleted since the last call to freeze.
  bool is_range_unused(const KeyRange& range);
  // Precondition: the keys of `entries` are in `range`, and is_range_unused(range).
  void adopt_entries(const KeyRange& range, std::unique_ptr<WriteBuffer> entries) {
    active_->adopt_entries(std::move(entries));
    empty_ranges_.remove_range(range.start, range.end);
  }
  // Takes effect at the next checkpoint. Precondition: `range` is never read or written again.
  void discard_range(KeyRange range) { active_->delete_range(std::move(range)); }
  // Returns the first database error since the last call.
  Status take_status() { return std::exchange(status_, {}); }

  // For an entry that its reader finds malformed.
  void report_error(Error error) { status_ = std::unexpected(std::move(error)); }
  bool has_error() const { return !status_; }

  // The size of the changes since the last call to freeze.
  std::uint64_t get_buffered_bytes() const { return active_->get_byte_count(); }
  // How many deletions cursors have stepped over since the last call to freeze.
  std::uint64_t get_skipped_count() const { return skipped_count_; }
  // Returns the changes for Database::commit. They overlay the database until release_frozen.
  std::shared_ptr<const WriteBuffer> freeze();
  void release_frozen();
  Image start_image() const { return {database_.take_snapshot(), frozen_, std::make_shared<WriteBuffer>()}; }
  // Adds the changes in `range` since the last call to freeze. Returns the first key that exceeds `limit`, if any.
  // Precondition: the table has not changed since start_image, and `limit` has no zero.
  std::optional<std::string_view> copy_changes(const KeyRange& range, CopyLimit limit, Image& image) const;
  // Precondition: the table is new.
  void show_image(Image image);

  // Cached iterators keep the database's obsolete files from being deleted.
  void release_iterators() { idle_iterators_.clear(); }

 private:
  void record_miss(const Status& status, const auto& describe_miss);

  const Database& database_;
  Family family_;
  DatabaseSnapshot snapshot_;  // Only of an image.
  std::shared_ptr<WriteBuffer> active_ = std::make_shared<WriteBuffer>();
  std::shared_ptr<const WriteBuffer> frozen_ = std::make_shared<WriteBuffer>();
  std::vector<std::unique_ptr<DatabaseIterator>> idle_iterators_;
  std::string database_value_;
  std::uint64_t skipped_count_ = 0;
  EmptyRanges empty_ranges_;
  std::size_t gap_step_count_ = 0;  // Since take_misses.
  Status status_;
  ReadMode read_mode_ = ReadMode::blocking;
  std::vector<Miss> misses_;
};

}  // namespace fhv::store
