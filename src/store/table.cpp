#include "store/table.h"

#include <algorithm>
#include <utility>

#include "store/index_schema.h"

namespace fhv::store {
namespace {

constexpr std::size_t kMapNodeSize = 80;

}  // namespace

Table::Cursor::Cursor(Table& table, std::string_view start, std::string_view end, std::optional<StampFilter> filter)
    : table_(table), filter_(filter), end_(end) {
  if (filter || table.idle_iterators_.empty()) {
    iterator_ = table.database_.create_iterator(table.family_, filter);
  } else {
    iterator_ = std::move(table.idle_iterators_.back());
    table.idle_iterators_.pop_back();
  }
  has_database_entry_ = start < end && iterator_->seek(start, end);
  buffers_ = {{{table.frozen_->entries.lower_bound(start), table.frozen_->entries.end()},
               {table.active_->entries.lower_bound(start), table.active_->entries.end()}}};
  select_entry();
}

Table::Cursor::~Cursor() {
  if (Status status = iterator_->get_status(); !status) {
    table_.status_ = std::move(status);
  } else if (!filter_) {
    table_.idle_iterators_.push_back(std::move(iterator_));
  }
}

void Table::Cursor::advance() {
  skip_key();
  select_entry();
}

void Table::Cursor::select_entry() {
  for (;; skip_key()) {
    key_ = has_database_entry_ ? iterator_->get_key() : std::string_view(end_);
    const WriteBuffer::Entry* entry = nullptr;
    for (const BufferPosition& buffer : buffers_) {
      if (buffer.next == buffer.end || buffer.next->first > key_) continue;
      key_ = buffer.next->first;
      entry = &buffer.next->second;
    }
    is_valid_ = entry != nullptr ? key_ < end_ : has_database_entry_;
    if (!is_valid_) return;
    value_ = entry != nullptr ? entry->get_value() : iterator_->get_value();
    if (entry != nullptr ? !entry->is_deleted : !filter_ || verify_filtered_entry()) return;
    ++table_.skipped_count_;
  }
}

void Table::Cursor::skip_key() {
  for (BufferPosition& buffer : buffers_) {
    if (buffer.next != buffer.end && buffer.next->first == key_) ++buffer.next;
  }
  if (has_database_entry_ && iterator_->get_key() == key_) has_database_entry_ = iterator_->advance();
}

bool Table::Cursor::verify_filtered_entry() {
  if (get_stamp(value_) <= filter_->after) return true;
  return table_.find_value(key_) == value_;
}

std::optional<std::string_view> Table::find_value(std::string_view key) {
  for (const WriteBuffer* buffer : {static_cast<const WriteBuffer*>(active_.get()), frozen_.get()}) {
    const auto found = buffer->entries.find(key);
    if (found == buffer->entries.end()) continue;
    return found->second.is_deleted ? std::nullopt : std::optional(found->second.get_value());
  }
  if (is_known_absent(key)) return std::nullopt;
  const Result<bool> is_found = database_.read_value(family_, key, database_value_);
  if (!is_found) status_ = std::unexpected(is_found.error());
  return is_found.value_or(false) ? std::optional<std::string_view>(database_value_) : std::nullopt;
}

bool Table::is_known_absent(std::string_view key) const {
  const auto range = absent_ranges_.find(key.front());
  return range != absent_ranges_.end() && range->second.start <= key && key < range->second.end;
}

void Table::probe_absent_range(std::string_view key) {
  if (is_known_absent(key)) return;
  if (idle_iterators_.empty()) idle_iterators_.push_back(database_.create_iterator(family_, std::nullopt));
  DatabaseIterator& iterator = *idle_iterators_.back();
  const std::string end = get_key_range(static_cast<KeyKind>(key.front())).end;
  const bool has_entry = iterator.seek(key, end);
  if (!iterator.get_status()) return idle_iterators_.pop_back();  // find_value meets the error itself, if it matters.
  absent_ranges_[key.front()] = {std::string(key), has_entry ? std::string(iterator.get_key()) : end};
}

void Table::put_value(std::string_view key, std::string_view value, std::string_view suffix) {
  WriteBuffer::Entry& entry = find_or_add_entry(key);
  entry.is_deleted = false;
  entry.size = value.size() + suffix.size();
  if (entry.size > entry.capacity) {
    entry.data = allocate_bytes(entry.size);
    entry.capacity = entry.size;
  }
  std::ranges::copy(suffix, std::ranges::copy(value, entry.data).out);
}

void Table::delete_key(std::string_view key) { find_or_add_entry(key).is_deleted = true; }

WriteBuffer::Entry& Table::find_or_add_entry(std::string_view key) {
  const auto next = find_lower_bound(key);
  if (next != active_->entries.end() && next->first == key) return (last_entry_ = next)->second;
  char* stored_key = allocate_bytes(key.size());
  std::ranges::copy(key, stored_key);
  active_->byte_count += kMapNodeSize;
  last_entry_ = active_->entries.emplace_hint(next, std::string_view(stored_key, key.size()), WriteBuffer::Entry{});
  return last_entry_->second;
}

// Splitting an extent, a punch and a merge change neighboring keys, which need no search from the root.
WriteBuffer::Entries::iterator Table::find_lower_bound(std::string_view key) {
  WriteBuffer::Entries& entries = active_->entries;
  if (last_entry_ != entries.end()) {
    const auto candidate = last_entry_->first < key ? std::next(last_entry_) : last_entry_;
    const bool follows_previous =
        candidate != last_entry_ || candidate == entries.begin() || std::prev(candidate)->first < key;
    if (follows_previous && (candidate == entries.end() || key <= candidate->first)) return candidate;
  }
  return entries.lower_bound(key);
}

char* Table::allocate_bytes(std::size_t size) {
  active_->byte_count += size;
  return static_cast<char*>(active_->arena.allocate(size, 1));
}

std::shared_ptr<const WriteBuffer> Table::freeze() {
  skipped_count_ = 0;
  frozen_ = std::exchange(active_, std::make_shared<WriteBuffer>());
  last_entry_ = active_->entries.end();
  return frozen_;
}

void Table::release_frozen() {
  frozen_ = std::make_shared<WriteBuffer>();
  absent_ranges_.clear();
  release_iterators();
}

}  // namespace fhv::store
