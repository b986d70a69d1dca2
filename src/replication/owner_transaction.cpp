#include "replication/owner_transaction.h"

#include <algorithm>

#include "protocol/client_messages.h"
#include "replication/intact_changes.h"
#include "store/remote_extent.h"
#include "store/snapshots.h"
#include "volume/kind_traits.h"

namespace fhv {
namespace {

// An upper bound on the encoded size of an operation's fixed fields.
constexpr std::size_t kOperationOverhead = 48;

bool is_key_operation(const Operation& operation) {
  return operation.type == Operation::Type::put_key || operation.type == Operation::Type::delete_key;
}

void index_operation(PendingKeys::Map& entries, const Operation& operation, Sequence sequence) {
  if (!is_key_operation(operation)) return;
  const bool is_put = operation.type == Operation::Type::put_key;
  entries.insert_or_assign(operation.key,
                           PendingKeys::Entry{sequence, is_put ? std::optional(operation.data) : std::nullopt});
}

}  // namespace

void PendingKeys::add_mutation(const Mutation& mutation) {
  for (const Operation& operation : mutation.operations) index_operation(entries_, operation, mutation.sequence);
}

void PendingKeys::remove_mutation(const Mutation& mutation) {
  for (const Operation& operation : mutation.operations) {
    if (!is_key_operation(operation)) continue;
    const auto entry = entries_.find(operation.key);
    if (entry != entries_.end() && entry->second.sequence == mutation.sequence) entries_.erase(entry);
  }
}

std::uint64_t OwnerTransaction::get_unix_nanoseconds() const {
  if (!unix_nanoseconds_) unix_nanoseconds_ = Scheduler::get_current().get_wall_time().time_since_epoch() / 1ns;
  return *unix_nanoseconds_;
}

template <typename T>
T OwnerTransaction::unwrap_result(Result<T> result, const auto& describe_read) {
  if (result) return std::move(*result);
  if (!error_ && result.error().code == ErrorCode::corrupt) damaged_read_ = describe_read();
  reject(std::unexpected(std::move(result.error())));
  return {};
}

template <typename Read>
auto OwnerTransaction::read_range(AddressRange range, Read read) {
  return unwrap_result(read(store_), [&] {
    return DamagedRead{std::move(range), [&store = store_, read] { return read(store).has_value(); }};
  });
}

DamagedRead OwnerTransaction::describe_scan(std::string start, std::string end, std::size_t max_count) const {
  return {{{.key = start}, {.key = end}}, [&store = store_, view = get_key_view(start), start, end, max_count] {
            return store.scan_keys(view, start, end, max_count).has_value();
          }};
}

std::optional<Bytes> OwnerTransaction::get_value(std::string_view key) {
  const ContentView view = get_key_view(key);
  if (pending_ != nullptr && view.snapshot == kHead) {
    index_own_keys();
    for (const PendingKeys::Map* entries : {&std::as_const(own_keys_), &pending_->get_entries()}) {
      if (const auto entry = entries->find(key); entry != entries->end()) return entry->second.value;
    }
  }
  return read_stored_value(view, key);
}

std::optional<Bytes> OwnerTransaction::get_replaced_value(std::string_view key) {
  ContentView view = get_key_view(key);
  if (view.snapshot == kHead) return get_value(key);
  view.is_key_replaced = true;
  return read_stored_value(view, key);
}

std::optional<Bytes> OwnerTransaction::read_stored_value(ContentView view, std::string_view key) {
  return unwrap_result(store_.get_value(view, key),
                       [&] { return describe_scan(std::string(key), std::string(key) + '\0', 1); });
}

bool OwnerTransaction::has_tombstone(const std::string& key) {
  if (pending_ != nullptr && pending_->get_entries().contains(key)) return !pending_->get_entries().at(key).value;
  const ChangeRange range{.start = {.key = key}, .end = {.key = key + '\0'}};
  const ChangeBatch batch = read_range({range.start, range.end}, [=, volume = get_volume_id()](Store& store) {
    return store.list_changes(volume, range, kMaxValueSize);
  });
  return !batch.changes.empty() && batch.changes.front().operation.type == Operation::Type::delete_key;
}

std::vector<KeyValue> OwnerTransaction::scan_keys(std::string_view start, std::string_view end, std::size_t max_count) {
  if (start >= end || max_count == 0) return {};
  std::map<std::string_view, const std::optional<Bytes>*> overrides;
  const ContentView view = get_key_view(start);
  if (pending_ != nullptr && view.snapshot == kHead) {
    index_own_keys();
    for (const PendingKeys::Map* entries : {&std::as_const(own_keys_), &pending_->get_entries()}) {
      for (auto entry = entries->lower_bound(start); entry != entries->end() && entry->first < end; ++entry) {
        overrides.try_emplace(entry->first, &entry->second.value);
      }
    }
  }
  const std::size_t deleted_count = std::ranges::count_if(overrides, [](const auto& entry) { return !*entry.second; });
  const std::size_t scan_count = std::max(max_count, max_count + deleted_count);  // The sum can overflow.
  std::vector<KeyValue> rows = unwrap_result(store_.scan_keys(view, start, end, scan_count), [&] {
    return describe_scan(std::string(start), std::string(end), scan_count);
  });
  if (overrides.empty()) return rows;
  std::erase_if(rows, [&](const KeyValue& row) { return overrides.contains(row.key); });
  for (const auto& [key, value] : overrides) {
    if (*value) rows.push_back({std::string(key), **value});
  }
  std::ranges::sort(rows, {}, &KeyValue::key);
  if (rows.size() > max_count) rows.resize(max_count);
  return rows;
}

std::vector<ExtentRange> OwnerTransaction::list_extents(ExtentRange range, std::size_t max_count) {
  if (!check_range(range)) return {};
  const ContentView view{get_volume_id(), snapshot_};
  return read_range(make_address_range(range),
                    [=](Store& store) { return store.list_extents(view, range, max_count); });
}

std::vector<RemoteExtent> OwnerTransaction::list_remote_extents(ExtentRange range) {
  if (!get_kind_traits(get_properties().kind).has_remote_extents(get_properties()) || !check_range(range)) return {};
  const ContentView view{get_volume_id(), snapshot_};
  return read_range(make_address_range(range), [=](Store& store) { return store.list_remote_extents(view, range); });
}

std::vector<ExtentRange> OwnerTransaction::list_changed_extents(ExtentRange range, Sequence after,
                                                                std::size_t max_count) {
  if (!check_range(range)) return {};
  const ContentView view{get_volume_id(), snapshot_};
  return read_range(make_address_range(range),
                    [=](Store& store) { return fhv::list_changed_extents(store, view, range, after, max_count); });
}

bool OwnerTransaction::may_have_changed(ExtentRange range, Sequence after) {
  const CopyState& copy = store_.get_copy(get_volume_id());
  const auto overlaps_range = [&](const Operation& operation) {
    const std::uint64_t length = std::max<std::uint64_t>(operation.length, operation.data.size());
    return !is_key_operation(operation) && operation.object == range.object &&
           operation.offset < range.offset + range.length && range.offset < operation.offset + length;
  };
  for (const Mutation& mutation : copy.tail)
    if (mutation.sequence > after && std::ranges::any_of(mutation.operations, overlaps_range)) return true;
  if (!list_changed_extents(range, after, 1).empty()) return true;
  if (after >= copy.tombstone_horizon) return false;
  const std::vector<ExtentRange> extents = list_extents(range, 1);  // A hole can have lost its tombstone.
  return extents.empty() || extents.front().length != range.length;
}

ChangeBatch OwnerTransaction::list_changes(Sequence after, Address start, std::size_t max_bytes) {
  const ChangeRange range{.after = after, .through = snapshot_, .start = std::move(start), .is_flattened = true};
  return read_range({range.start, range.end}, [=, volume = get_volume_id()](Store& store) {
    return store.list_changes(volume, range, max_bytes);
  });
}

void OwnerTransaction::attach_extent(ExtentRange range) {
  if (!check_range(range)) return;
  attached_bytes_ += range.length;
  if (!is_read_only()) reject(make_error(ErrorCode::invalid_argument, "a read command was sent with a request id"));
  if (attached_bytes_ > kMaxIoSize) {
    reject(make_error(ErrorCode::invalid_argument, "a read of {} bytes exceeds the limit of {}", attached_bytes_,
                      kMaxIoSize));
  }
  if (std::exchange(attached_snapshot_, snapshot_) != snapshot_ && !attached_extents_.empty())
    reject(make_error(ErrorCode::invalid_argument, "a request reads snapshot {} and another one", snapshot_));
  attached_extents_.push_back(range);
}

void OwnerTransaction::put_value(std::string key, Bytes value) {
  if (value.size() > kMaxValueSize) {
    reject(make_error(ErrorCode::invalid_argument, "a value of {} bytes exceeds the limit of {}", value.size(),
                      kMaxValueSize));
  }
  add_operation({.type = Operation::Type::put_key, .key = std::move(key), .data = std::move(value)});
}

void OwnerTransaction::delete_key(std::string key) {
  add_operation({.type = Operation::Type::delete_key, .key = std::move(key)});
}

void OwnerTransaction::write_extent(std::uint64_t object, std::uint64_t offset, Bytes data) {
  if (!check_range({object, offset, data.size()}) || data.empty()) return;
  add_operation({.type = Operation::Type::write_extent, .object = object, .offset = offset, .data = std::move(data)});
}

void OwnerTransaction::write_remote_extent(const RemoteExtent& extent) {
  if (check_range(extent.range)) add_operation(make_remote_operation(extent, get_sequence()));
}

void OwnerTransaction::add_range_operation(Operation::Type type, ExtentRange range) {
  if (!check_range(range) || range.length == 0) return;
  add_operation({.type = type, .object = range.object, .offset = range.offset, .length = range.length});
}

void OwnerTransaction::reject(std::unexpected<Error> error) {
  if (!error_) error_ = std::move(error.error());
}

bool OwnerTransaction::check_range(const ExtentRange& range) {
  if (range.offset <= kMaxObjectSize && range.length <= kMaxObjectSize - range.offset) return true;
  reject(make_error(ErrorCode::invalid_argument, "offset {} plus length {} exceeds the limit of {}", range.offset,
                    range.length, kMaxObjectSize));
  return false;
}

void OwnerTransaction::add_operation(Operation operation) {
  mutation_bytes_ += get_payload_size(operation) + kOperationOverhead;
  if (is_read_only()) reject(make_error(ErrorCode::invalid_argument, "a mutating command lacks a request id"));
  if (operation.key.size() > kMaxKeySize) {
    reject(make_error(ErrorCode::invalid_argument, "a key of {} bytes exceeds the limit of {}", operation.key.size(),
                      kMaxKeySize));
  }
  if (mutation_bytes_ > kMaxMutationSize) {
    reject(make_error(ErrorCode::invalid_argument, "a mutation of {} bytes exceeds the limit of {}", mutation_bytes_,
                      kMaxMutationSize));
  }
  if (operations_.empty()) operations_.reserve(2);
  if (!error_) operations_.push_back(std::move(operation));
}

void OwnerTransaction::index_own_keys() {
  for (; indexed_count_ < operations_.size(); ++indexed_count_) {
    index_operation(own_keys_, operations_[indexed_count_], 0);
  }
}

}  // namespace fhv
