#include "support/stamped_content.h"

namespace fhv {
namespace {

// The version stamp, and the offload stamp or 0.
std::pair<Sequence, Sequence> get_rank(const Change& change) {
  return {get_version_stamp(change), is_remote_extent(change.operation) ? change.sequence : Sequence{}};
}

}  // namespace

bool is_tombstone(const Operation& operation) {
  return operation.type == Operation::Type::delete_key || operation.type == Operation::Type::punch_extent;
}

bool is_key_operation(const Operation& operation) {
  return operation.type == Operation::Type::put_key || operation.type == Operation::Type::delete_key;
}

Address make_key_address(std::string_view key) { return {.key = std::string(key)}; }

Address make_extent_address(std::uint64_t object, std::uint64_t offset) {
  return {.space = Address::Space::extents, .object = object, .offset = offset};
}

Address get_start_address(const Operation& operation) {
  return is_key_operation(operation) ? make_key_address(operation.key)
                                     : make_extent_address(operation.object, operation.offset);
}

Address get_end_address(const Operation& operation) {
  if (is_key_operation(operation)) return make_key_address(operation.key + '\0');
  const std::uint64_t length = operation.data.empty() ? operation.length : operation.data.size();
  return make_extent_address(operation.object, operation.offset + length);
}

Change clip_extent_change(Change change, std::uint64_t start, std::uint64_t end) {
  Operation& operation = change.operation;
  if (operation.data.empty()) {
    operation.length = end - start;
  } else {
    operation.data = operation.data.slice(start - operation.offset, end - start);
  }
  operation.offset = start;
  return change;
}

void StampedContent::count_bytes(const Operation& operation, std::int64_t sign) {
  if (operation.type == Operation::Type::put_key) key_bytes_ += sign * get_payload_size(operation);
  if (operation.type == Operation::Type::write_extent) extent_bytes_ += sign * operation.data.size();
  if (is_remote_extent(operation)) remote_bytes_ += sign * operation.length;
}

void StampedContent::insert_entry(Entry entry) {
  count_bytes(entry.change.operation, 1);
  Address start = get_start_address(entry.change.operation);
  entries_.emplace(std::move(start), std::move(entry));
}

StampedContent::Iterator StampedContent::erase_entry(Iterator position) {
  count_bytes(position->second.change.operation, -1);
  return entries_.erase(position);
}

void StampedContent::split_extent_at(const Address& address) {
  auto position = entries_.lower_bound(address);
  if (position == entries_.begin()) return;
  const Address end = get_end_address((--position)->second.change.operation);
  if (end <= address) return;
  const Entry entry = position->second;
  erase_entry(position);
  insert_entry({clip_extent_change(entry.change, entry.change.operation.offset, address.offset), entry.is_corrupt});
  insert_entry({clip_extent_change(entry.change, address.offset, end.offset), entry.is_corrupt});
}

StampedContent::Entry make_entry(Change change) {
  if (change.operation.type != Operation::Type::lose_extent) return {std::move(change)};
  change.operation.type = Operation::Type::write_extent;
  change.operation.data = Bytes::allocate_zeroed(std::exchange(change.operation.length, 0));
  return {std::move(change), true};
}

void StampedContent::store_change(const Change& change) { store_entry(make_entry(change)); }

void StampedContent::store_entry(const Entry& entry) {
  const Change& change = entry.change;
  const bool is_lost = entry.is_corrupt;
  const Address start = get_start_address(change.operation);
  if (is_key_operation(change.operation)) {
    if (const auto existing = entries_.find(start); existing != entries_.end()) {
      if (existing->second.change.sequence > change.sequence) return;
      erase_entry(existing);
    }
    insert_entry(entry);
    return;
  }
  const Address end = get_end_address(change.operation);
  if (start == end) return;
  split_extent_at(start);
  split_extent_at(end);
  std::uint64_t unwritten_offset = start.offset;
  const auto write_until = [&](std::uint64_t offset) {
    if (unwritten_offset < offset) insert_entry({clip_extent_change(change, unwritten_offset, offset), is_lost});
  };
  for (auto position = entries_.lower_bound(start); position != entries_.end() && position->first < end;) {
    if (const auto rank = get_rank(position->second.change);
        rank < get_rank(change) || (rank == get_rank(change) && !is_lost)) {
      position = erase_entry(position);
      continue;
    }
    write_until(position->first.offset);
    unwritten_offset = get_end_address(position->second.change.operation).offset;
    ++position;
  }
  write_until(end.offset);
}

void StampedContent::remove_tombstones(Sequence horizon, const std::function<bool(const Change&)>& is_needed) {
  std::erase_if(entries_, [&](const auto& element) {
    const auto& [stamp, operation] = element.second.change;
    return is_tombstone(operation) && stamp <= horizon && !is_needed(element.second.change);
  });
}

void StampedContent::mark_corrupt(const Address& address) {
  if (const auto position = entries_.find(address); position != entries_.end())
    position->second.is_corrupt = !is_remote_extent(position->second.change.operation);
}

void StampedContent::visit_entries(const Address& start, const Address& end, const Visitor& visitor) const {
  if (start >= end) return;
  auto position = entries_.lower_bound(start);
  if (position != entries_.begin() && get_end_address(std::prev(position)->second.change.operation) > start) --position;
  for (; position != entries_.end() && position->first < end; ++position) {
    Entry entry = position->second;
    if (!is_key_operation(entry.change.operation)) {
      entry.change = clip_extent_change(entry.change, std::max(start, position->first).offset,
                                        std::min(end, get_end_address(entry.change.operation)).offset);
    }
    if (!visitor(entry)) return;
  }
}

}  // namespace fhv
