#include "store/table.h"

#include <algorithm>
#include <utility>

#include "base/bytes.h"
#include "store/index_schema.h"

namespace fhv::store {
namespace {

// Bounds the loads of one probe.
constexpr std::size_t kMaxMissCount = 1024;
// A cursor that misses is likely to continue, so each load multiplies the distance that it can cover.
constexpr std::uint64_t kReadAheadFactor = 4;
constexpr std::uint64_t kMaxReadAheadBytes = 8 * kMiB;
// Deleted keys stay in the buffers and the database until a compaction. In ReadMode::cached, a cursor remembers each
// gap of kMinGapLength of them, and fails after kMaxGapStepCount steps in other such gaps
// (journal/decisions/deleted-keys.md).
constexpr std::size_t kMaxDatabaseSkipCount = 128;
constexpr std::size_t kMinGapLength = 32;
constexpr std::size_t kMaxGapStepCount = 2048;

// While a commit runs, the database holds the frozen entries but hides them, and an iterator steps over every hidden
// entry up to its bound. Returns the frozen key below `end` that bounds a seek to a few of them, if one is needed.
std::optional<std::string_view> find_seek_limit(WriteBuffer::Iterator frozen, std::string_view end) {
  constexpr int kMaxHiddenCount = 128;
  for (int count = 0; count < kMaxHiddenCount && frozen.get_entry() != nullptr; ++count) frozen.advance();
  if (frozen.get_entry() == nullptr || frozen.get_entry()->key >= end) return std::nullopt;
  return frozen.get_entry()->key;
}

}  // namespace

void Table::record_miss(const Status& status, const auto& describe_miss) {
  if (read_mode_ == ReadMode::cached && status.error().code == ErrorCode::busy && misses_.size() < kMaxMissCount) {
    misses_.push_back(describe_miss());
  }
}

void Table::take_misses(std::vector<Miss>& misses) {
  std::ranges::move(misses_, std::back_inserter(misses));
  misses_.clear();
  gap_step_count_ = 0;
}

void Table::load_miss(const Database& database, const Miss& miss) {
  if (std::string value; !miss.end) return static_cast<void>(database.read_value(miss.family, miss.start, value));
  const auto iterator = database.create_iterator(miss.family, miss.filter);
  const std::uint64_t limit = miss.byte_count + std::min(kReadAheadFactor * miss.byte_count, kMaxReadAheadBytes);
  std::uint64_t byte_count = 0;
  for (bool has_entry = iterator->seek(miss.start, *miss.end); has_entry && byte_count < limit;
       has_entry = iterator->advance()) {
    byte_count += iterator->get_key().size() + iterator->get_value().size();
  }
}

Table::Cursor::Cursor(Table& table, std::string_view start, std::string_view end, std::optional<StampFilter> filter)
    : table_(table),
      filter_(filter),
      start_(table.read_mode_ == ReadMode::cached ? start : ""),
      end_(end),
      buffers_{table.frozen_->find_lower_bound(start), table.active_->find_lower_bound(start)} {
  const ScopedReadMode mode(table.read_mode_);
  if (filter || table.idle_iterators_.empty()) {
    const std::size_t max_skipped_count = table.family_ == Family::keys && !filter ? kMaxDatabaseSkipCount : 0;
    iterator_ = table.database_.create_iterator(table.family_, filter, table.snapshot_, max_skipped_count);
  } else {
    iterator_ = std::move(table.idle_iterators_.back());
    table.idle_iterators_.pop_back();
  }
  if (start < end) seek_database(start);
  select_entry(start_);
}

void Table::Cursor::seek_database(std::string_view start) {
  seek_limit_ = find_seek_limit(buffers_.front(), end_);
  const ScopedReadMode mode(table_.read_mode_);
  record_database_step(iterator_->seek(start, seek_limit_.value_or(end_)));
}

void Table::Cursor::record_database_step(bool has_entry) {
  has_database_entry_ = has_entry;
  stop_key_ = has_entry ? std::nullopt : iterator_->find_stop_key();
}

Table::Cursor::~Cursor() {
  if (Status status = iterator_->get_status(); !status) {
    table_.record_miss(status, [&] { return Miss{table_.family_, start_, end_, filter_, byte_count_}; });
    table_.status_ = std::move(status);
  } else if (!filter_) {
    table_.idle_iterators_.push_back(std::move(iterator_));
  }
}

void Table::Cursor::advance() {
  skip_key();
  select_entry();
}

const WriteBuffer::Entry* Table::Cursor::find_next_entry() {
  // A seek would clear the iterator's error, which the destructor must report.
  if (!has_database_entry_ && !stop_key_ && seek_limit_ && buffers_.front().get_entry() != nullptr &&
      buffers_.front().get_entry()->key == *seek_limit_ && iterator_->get_status()) {
    seek_database(*seek_limit_);
  }
  key_ = has_database_entry_ ? iterator_->get_key() : std::string_view(stop_key_ ? *stop_key_ : end_);
  const WriteBuffer::Entry* entry = nullptr;
  for (const WriteBuffer::Iterator& buffer : buffers_) {
    if (buffer.get_entry() == nullptr || buffer.get_entry()->key > key_) continue;
    entry = buffer.get_entry();
    key_ = entry->key;
  }
  return entry;
}

void Table::Cursor::select_entry(std::string_view known_gap_start) {
  std::optional<std::string> gap_start;
  for (std::size_t gap_length = 0;;) {
    const WriteBuffer::Entry* entry = find_next_entry();
    const bool is_at_stop = stop_key_ && key_ == *stop_key_;
    if (!is_at_stop) {
      is_valid_ = entry != nullptr ? key_ < end_ : has_database_entry_;
      if (!is_valid_) break;
      value_ = entry != nullptr ? entry->get_value() : iterator_->get_value();
      if (entry != nullptr ? !entry->is_deleted : !filter_ || verify_filtered_entry()) break;
      ++table_.skipped_count_;
    }
    const std::size_t step_count = is_at_stop ? kMaxDatabaseSkipCount : 1;
    gap_length += step_count;
    if (gap_length >= kMinGapLength && tracks_gaps()) {
      // A gap can end at its first stop, as where buffered puts replace the deleted keys. No retry would be faster.
      if (gap_start) table_.gap_step_count_ += step_count;
      if (!gap_start) gap_start = known_gap_start.empty() ? key_ : known_gap_start;
      if (const std::string* gap_end = table_.empty_ranges_.find_end(key_)) {
        is_valid_ = *gap_end < end_;
        if (!is_valid_) break;
        buffers_ = {table_.frozen_->find_lower_bound(*gap_end), table_.active_->find_lower_bound(*gap_end)};
        seek_database(*gap_end);
        continue;
      }
      if (table_.gap_step_count_ > kMaxGapStepCount) {
        table_.empty_ranges_.add_range(std::move(*gap_start), std::string(key_));
        stop_in_gap();
        return;
      }
    }
    is_at_stop ? seek_database(std::string(*stop_key_)) : skip_key();
  }
  if (gap_start && tracks_gaps())
    table_.empty_ranges_.add_range(std::move(*gap_start), is_valid_ ? std::string(key_) : end_);
}

// A worker's table does not see the puts that reach the database, and never reads in ReadMode::cached.
bool Table::Cursor::tracks_gaps() const {
  return table_.read_mode_ == ReadMode::cached && table_.family_ == Family::keys && !filter_ && iterator_->get_status();
}

void Table::Cursor::stop_in_gap() {
  is_valid_ = false;
  table_.status_ = make_error(ErrorCode::busy, "the scan has met too many deleted keys");
  table_.record_miss(table_.status_, [&] {
    return Miss{.family = table_.family_, .start = std::string(key_), .end = end_, .is_at_deletions = true};
  });
}

void Table::Cursor::skip_key() {
  for (WriteBuffer::Iterator& buffer : buffers_) {
    if (buffer.get_entry() != nullptr && buffer.get_entry()->key == key_) buffer.advance();
  }
  if (!has_database_entry_ || iterator_->get_key() != key_) return;
  byte_count_ += key_.size() + iterator_->get_value().size();
  const ScopedReadMode mode(table_.read_mode_);
  record_database_step(iterator_->advance());
}

bool Table::Cursor::verify_filtered_entry() {
  if (get_stamp(value_) <= filter_->after) return true;
  return table_.find_value(key_) == value_;
}

std::optional<std::string_view> Table::find_value(std::string_view key) {
  for (const WriteBuffer* buffer : {static_cast<const WriteBuffer*>(active_.get()), frozen_.get()}) {
    const WriteBuffer::Entry* entry = buffer->find_entry(key);
    if (entry != nullptr) return entry->is_deleted ? std::nullopt : std::optional(entry->get_value());
  }
  const ScopedReadMode mode(read_mode_);
  const Result<bool> is_found = database_.read_value(family_, key, database_value_, snapshot_);
  if (!is_found) {
    status_ = std::unexpected(is_found.error());
    record_miss(status_, [&] { return Miss{family_, std::string(key)}; });
  }
  return is_found.value_or(false) ? std::optional<std::string_view>(database_value_) : std::nullopt;
}

bool Table::is_range_unused(const KeyRange& range) {
  const WriteBuffer::Entry* entry = active_->find_lower_bound(range.start).get_entry();
  return (entry == nullptr || entry->key >= range.end) && !Cursor(*this, range).is_valid();
}

std::shared_ptr<const WriteBuffer> Table::freeze() {
  skipped_count_ = 0;
  frozen_ = std::exchange(active_, std::make_shared<WriteBuffer>());
  return frozen_;
}

std::optional<std::string_view> Table::copy_changes(const KeyRange& range, CopyLimit limit, Image& image) const {
  CopyLimit copied;
  for (auto next = active_->find_lower_bound(range.start); const auto* entry = next.get_entry(); next.advance()) {
    if (entry->key >= range.end) break;
    if (copied.entry_count++ >= limit.entry_count || copied.byte_count >= limit.byte_count) return entry->key;
    copied.byte_count += entry->key.size() + entry->size;
    entry->is_deleted ? image.active->delete_key(entry->key)
                      : image.active->put_value(entry->key, entry->get_value(), {});
  }
  return std::nullopt;
}

void Table::show_image(Image image) {
  snapshot_ = std::move(image.snapshot);
  frozen_ = std::move(image.frozen);
  active_ = std::move(image.active);
}

void Table::release_frozen() {
  frozen_ = std::make_shared<WriteBuffer>();
  release_iterators();
}

}  // namespace fhv::store
