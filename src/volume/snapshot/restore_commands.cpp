// The commands that return one shard to a cut. They rewrite what has changed since, in address order, so the later
// snapshots keep their content.

#include "ownership/shards.h"
#include "store/remote_extent.h"
#include "volume/block/snapshot_support.h"
#include "volume/bucket/snapshot_support.h"
#include "volume/file/snapshot_support.h"
#include "volume/snapshot/executor.h"
#include "volume/snapshot/staging.h"

namespace fhv::snapshot {
namespace {

constexpr std::size_t kMaxStepOperationCount = 256;
constexpr std::size_t kMaxListedKeyBytes = 64 * kKiB;
// What the index stores for an extent, and for a key besides its text and value.
constexpr std::uint64_t kIndexEntryBytes = 48;

void store_restore(Transaction& transaction, const ShardRestore& restore) {
  transaction.put_value(make_key(KeyType::restore), encode(restore));
}

Result<ShardRestore> load_restore(Transaction& transaction, CutNumber number) {
  FHV_TRY_VALUE(return, restore, find_record<ShardRestore>(transaction, make_key(KeyType::restore)));
  if (restore && restore->number == number) return std::move(*restore);
  return make_error(ErrorCode::fenced, "restore {} of volume '{}' has ended", number,
                    get_display_name(transaction.get_properties()));
}

bool is_bucket(const Transaction& transaction) { return transaction.get_properties().kind == VolumeKind::bucket; }

Status restore_key(Transaction& transaction, const Operation& operation) {
  const bool is_put = operation.type == Operation::Type::put_key;
  if (!is_bucket(transaction))
    return file::restore_key(transaction, operation.key, is_put ? std::optional(operation.data) : std::nullopt);
  if (is_put) {
    transaction.put_value(operation.key, operation.data);
  } else {
    transaction.delete_key(operation.key);
  }
  return {};
}

Status restore_bucket_state(Transaction& transaction, const ShardRestore& restore) {
  if (restore.keeps_layout) {
    return bucket::restore_locked_state(transaction, transaction.get_value(make_key(KeyType::locked_totals)),
                                        restore.number);
  }
  FHV_TRY_VALUE(return, cut, find_record<CutRecord>(transaction, make_cut_key(restore.source_cut)));
  std::optional<Sequence> source;
  if (cut || restore.source_cut == 0) source = cut ? cut->sequence : Sequence{};
  return bucket::restore_state(transaction, source, restore.number);
}

// Collects one step's operations from the selected snapshot.
class DifferenceBuilder {
 public:
  DifferenceBuilder(Transaction& transaction, bool is_source_empty, std::uint64_t max_bytes)
      : transaction_(transaction), is_source_empty_(is_source_empty), max_bytes_(max_bytes) {}

  // Each returns the address at which the step became full, or nullopt if it took all of the change.

  std::optional<Address> add_key(const std::string& key) {
    if (!is_restored_key(transaction_, key)) return std::nullopt;
    if (is_full()) return Address{.key = key};
    ++lookup_count_;
    const std::optional<Bytes> value = is_source_empty_ ? std::nullopt : transaction_.get_value(key);
    const Operation::Type type = value ? Operation::Type::put_key : Operation::Type::delete_key;
    byte_count_ += get_payload_size(operations_.emplace_back(Operation{type, key, 0, 0, 0, value.value_or(Bytes())}));
    return std::nullopt;
  }

  std::optional<Address> add_range(const Operation& change) {
    const std::uint64_t end = change.offset + change.length;
    const auto make_address = [&](std::uint64_t offset) {
      return Address{.space = Address::Space::extents, .object = change.object, .offset = offset};
    };
    if (is_full()) return make_address(change.offset);
    std::vector<ExtentRange> extents;
    if (!is_source_empty_)
      extents = transaction_.list_extents({change.object, change.offset, change.length}, kMaxStepOperationCount);
    lookup_count_ += std::max<std::size_t>(extents.size(), 1);
    std::uint64_t position = change.offset;
    for (const ExtentRange& extent : extents) {
      add_hole(change, position, extent.offset);
      position = add_allocated_range(extent);
      // An empty extent marks where the listing stopped.
      if (is_one_sector() || position < extent.offset + extent.length || extent.length == 0)
        return make_address(position);
    }
    if (extents.size() == kMaxStepOperationCount) return make_address(position);
    add_hole(change, position, end);
    return std::nullopt;
  }

  std::vector<Operation> take_operations() { return std::move(operations_); }

 private:
  bool is_full() const { return byte_count_ >= max_bytes_ || lookup_count_ >= kMaxStepOperationCount; }

  bool is_one_sector() const { return max_bytes_ == kSectorSize; }

  // Returns the offset up to which it has taken `range`. A remote extent keeps its address, so no data is copied for
  // it.
  std::uint64_t add_allocated_range(const ExtentRange& range) {
    std::uint64_t position = range.offset;
    for (const RemoteExtent& remote : transaction_.list_remote_extents(range)) {
      if (position < remote.range.offset) {
        position = add_local_range(range.object, position, remote.range.offset);
        if (position < remote.range.offset || is_one_sector()) return position;
      }
      if (operations_.size() >= kMaxStepOperationCount) return position;
      operations_.push_back(make_remote_operation(remote, transaction_.get_sequence()));
      position += remote.range.length;
    }
    return add_local_range(range.object, position, range.offset + range.length);
  }

  // The same for [start, end), which has no remote extent.
  std::uint64_t add_local_range(std::uint64_t object, std::uint64_t start, std::uint64_t end) {
    const std::uint64_t length =
        std::min(end - start, max_bytes_ - (is_one_sector() ? start % kSectorSize : byte_count_));
    append_extent(Operation::Type::write_extent, {object, start, length});
    byte_count_ += length;
    return start + length;
  }

  void add_hole(const Operation& change, std::uint64_t start, std::uint64_t end) {
    if (change.type != Operation::Type::punch_extent)
      append_extent(Operation::Type::punch_extent, {change.object, start, end - start});
  }

  void append_extent(Operation::Type type, ExtentRange range) {
    if (range.length == 0) return;
    Operation* last = operations_.empty() ? nullptr : &operations_.back();
    if (last != nullptr && last->type == type && last->object == range.object &&
        last->offset + last->length == range.offset) {
      last->length += range.length;
    } else {
      operations_.push_back({.type = type, .object = range.object, .offset = range.offset, .length = range.length});
    }
  }

  Transaction& transaction_;
  const bool is_source_empty_;
  const std::uint64_t max_bytes_;
  std::vector<Operation> operations_;
  std::uint64_t byte_count_ = 0;
  std::size_t lookup_count_ = 0;
};

// Undoes a prefix of `batch`, which has the head's changes since the snapshot `source` from `start` on.
Difference build_difference(Transaction& transaction, Sequence source, const Address& start, const ChangeBatch& batch,
                            std::uint64_t max_bytes) {
  if (source != 0) transaction.select_snapshot(source);
  DifferenceBuilder builder(transaction, /*is_source_empty=*/source == 0, max_bytes);
  std::optional<Address> stop;
  for (auto change = batch.changes.begin(); change != batch.changes.end() && !stop; ++change) {
    const Operation& operation = change->operation;
    const bool is_key = operation.type == Operation::Type::put_key || operation.type == Operation::Type::delete_key;
    stop = is_key ? builder.add_key(operation.key) : builder.add_range(operation);
  }
  return {start, stop.value_or(batch.next), builder.take_operations()};
}

// Returns the bytes of restored content that `operation`, which has no extent data, allocates before `end`.
std::uint64_t count_allocated_bytes(const Transaction& transaction, const Operation& operation, const Address& end) {
  if (operation.type == Operation::Type::put_key) {
    const bool is_counted = Address{.key = operation.key} < end && is_restored_key(transaction, operation.key);
    return is_counted ? get_payload_size(operation) : 0;
  }
  const Address start{.space = Address::Space::extents, .object = operation.object, .offset = operation.offset};
  if (operation.type != Operation::Type::write_extent || start >= end) return 0;
  const bool is_end_in_object = end.space == Address::Space::extents && end.object == operation.object;
  return is_end_in_object ? std::min(operation.length, end.offset - operation.offset) : operation.length;
}

// Returns the bytes of `written` that replace those of `replaced`. Neither has extent data.
std::uint64_t count_overwritten_bytes(const Operation& written, const Operation& replaced) {
  if (written.type != replaced.type || written.key != replaced.key || written.object != replaced.object) return 0;
  if (written.type == Operation::Type::put_key) return std::min(get_payload_size(written), get_payload_size(replaced));
  const std::uint64_t end = std::min(written.offset + written.length, replaced.offset + replaced.length);
  return end - std::min(end, std::max(written.offset, replaced.offset));
}

// A store counts its index twice, since a compaction needs as much again (SpaceSample::get_working_bytes).
std::uint64_t estimate_entry_bytes(const Operation& operation) {
  return 2 * (kIndexEntryBytes + get_payload_size(operation));
}

}  // namespace

Result<RestoreDemand> run_command(Transaction& transaction, const MeasureRestore& command) {
  FHV_TRY_VALUE(return, source, command.source_cut != 0 ? load_cut_sequence(transaction, command.source_cut) : 0);
  FHV_TRY_VALUE(return, cuts, list_records<CutRecord>(transaction, KeyType::cut));
  const Sequence newest_snapshot =
      cuts.empty() ? Sequence{} : std::ranges::max(cuts, {}, &CutRecord::sequence).sequence;
  const ChangeBatch batch = transaction.list_changes(source, command.start, kMaxListedKeyBytes);
  const Difference difference = build_difference(transaction, source, command.start, batch, kMaxObjectSize);
  RestoreDemand demand{difference.next};
  std::vector<const Operation*> freed_operations;
  for (const auto& [stamp, operation] : batch.changes) {
    const std::uint64_t byte_count = count_allocated_bytes(transaction, operation, demand.next);
    if (byte_count == 0) continue;
    if (stamp > newest_snapshot) {
      demand.freed_bytes += byte_count;
      freed_operations.push_back(&operation);
    } else {
      demand.index_bytes += estimate_entry_bytes(operation);  // The entry is rewritten in a snapshot's layer.
    }
  }
  for (const Operation& operation : difference.operations) {
    const std::uint64_t byte_count = count_allocated_bytes(transaction, operation, demand.next);
    demand.written_bytes += byte_count;
    demand.added_bytes += byte_count;
    for (const Operation* freed : freed_operations) demand.added_bytes -= count_overwritten_bytes(operation, *freed);
    // The entry of a key includes its written bytes.
    demand.index_bytes +=
        estimate_entry_bytes(operation) - (operation.type == Operation::Type::put_key ? byte_count : 0);
  }
  return demand;
}

Result<ShardStatus> run_command(Transaction& transaction, const DescribeShard& command) {
  if (command.required_cut != 0) {
    FHV_TRY(return, load_cut_sequence(transaction, command.required_cut));
  }
  FHV_TRY_VALUE(return, state, load_state<ShardState>(transaction, KeyType::shard_state));
  FHV_TRY_VALUE(return, restore, find_record<ShardRestore>(transaction, make_key(KeyType::restore)));
  return ShardStatus{state.last_restore, restore, has_deferred_changes(transaction, restore)};
}

Result<EmptyReply> run_command(Transaction& transaction, const BeginRestore& command) {
  FHV_TRY_VALUE(return, state, load_state<ShardState>(transaction, KeyType::shard_state));
  if (command.number <= state.last_restore) return EmptyReply{};
  if (has_parent(transaction.get_properties()) && !is_bucket(transaction)) {
    FHV_TRY(return, block::adopt_restore_fence(transaction, command.attachment));
  }
  state.last_restore = command.number;
  transaction.put_value(make_key(KeyType::shard_state), encode(state));
  FHV_TRY_VALUE(return, previous, find_record<ShardRestore>(transaction, make_key(KeyType::restore)));
  ShardRestore restore{.number = command.number,
                       .source_cut = command.source_cut,
                       .cursor = {command.is_import ? Address::Space::end : Address::Space::keys},
                       .is_import = command.is_import,
                       .staging_cursor = previous ? previous->staging_cursor : std::nullopt,
                       .keeps_layout = command.is_staged && is_bucket(transaction)};
  const bool is_rollback = previous && previous->number == command.aborted_import;
  if (is_rollback && (restore.keeps_layout || (previous->is_import && !is_bucket(transaction)))) {
    restore.start_sequence = previous->start_sequence;
  } else if (command.is_import || restore.keeps_layout) {
    // A shard that an import has not locked has nothing to roll back.
    restore.start_sequence = transaction.get_sequence();
    if (restore.keeps_layout)
      transaction.put_value(make_key(KeyType::locked_totals), bucket::read_stored_state(transaction));
  }
  if (command.is_import && command.is_staged) restore.staging_cursor = {command.number};
  store_restore(transaction, restore);
  return EmptyReply{};
}

Result<EmptyReply> run_command(Transaction& transaction, const EndRestore& command) {
  FHV_TRY_VALUE(return, restore, find_record<ShardRestore>(transaction, make_key(KeyType::restore)));
  if (!restore || restore->number != command.number) return EmptyReply{};
  if (!is_copied(*restore) || (command.makes_cut && has_deferred_changes(transaction, restore))) {
    return make_error(ErrorCode::fenced, "restore {} of volume '{}' has not copied everything", command.number,
                      get_display_name(transaction.get_properties()));
  }
  if (is_bucket(transaction)) FHV_TRY(return, bucket::fence_shard(transaction, command.root_position));
  if (command.makes_cut && restore->is_import) {
    if (is_bucket(transaction)) FHV_TRY(return, bucket::record_import(transaction));
    FHV_TRY(return, add_cut(transaction, command.number));
  }
  transaction.delete_key(make_key(KeyType::restore));
  if (const std::string key = make_key(KeyType::locked_totals); transaction.get_value(key)) transaction.delete_key(key);
  if (!has_parent(transaction.get_properties())) {
    FHV_TRY(return, end_catalog_restore(transaction));
  }
  return EmptyReply{};
}

Result<Difference> run_command(Transaction& transaction, const ReadDifference& command) {
  FHV_TRY_VALUE(return, restore, load_restore(transaction, command.number));
  const bool has_source = restore.source_cut != 0 && !restore.keeps_layout;
  FHV_TRY_VALUE(return, source, has_source ? load_cut_sequence(transaction, restore.source_cut) : 0);
  using Mode = ReadDifference::Mode;
  const Address& start = command.mode == Mode::removals ? command.removal_start : restore.cursor;
  const ChangeBatch batch =
      transaction.list_changes(std::max(source, restore.start_sequence), start, kMaxListedKeyBytes);
  Difference difference =
      build_difference(transaction, source, start, batch,
                       std::clamp<std::uint64_t>(command.max_bytes, kSectorSize, ReadDifference::kMaxBytes));
  if (command.mode == Mode::removals) {
    std::erase_if(difference.operations, [](const Operation& operation) {
      return operation.type == Operation::Type::write_extent || operation.type == Operation::Type::put_key;
    });
  }
  for (Operation& operation : difference.operations) {
    if (operation.type != Operation::Type::write_extent) continue;
    if (command.mode == Mode::lost_data) {
      operation.type = Operation::Type::lose_extent;
    } else {
      transaction.attach_extent({operation.object, operation.offset, operation.length});
    }
  }
  return difference;
}

Result<EmptyReply> run_command(Transaction& transaction, const WriteDifference& command, const Bytes& data) {
  FHV_TRY_VALUE(return, restore, load_restore(transaction, command.number));
  if (command.difference.start != restore.cursor)
    return make_error(ErrorCode::fenced, "the difference does not start at the cursor of restore {}", command.number);
  std::size_t position = 0;
  for (const Operation& operation : command.difference.operations) {
    const bool is_put = operation.type == Operation::Type::put_key;
    if (operation.type == Operation::Type::write_extent && operation.length <= data.size() - position) {
      transaction.write_extent(operation.object, operation.offset, data.slice(position, operation.length));
      position += operation.length;
    } else if (operation.type == Operation::Type::punch_extent) {
      transaction.punch_extent({operation.object, operation.offset, operation.length});
    } else if (operation.type == Operation::Type::lose_extent) {
      transaction.lose_extent({operation.object, operation.offset, operation.length});
    } else if (is_remote_extent(operation) && has_valid_descriptor(operation) &&
               file::has_data_shards(transaction.get_properties())) {
      transaction.write_remote_extent(get_remote_extent(operation));
    } else if ((is_put || operation.type == Operation::Type::delete_key) &&
               is_restored_key(transaction, operation.key)) {
      FHV_TRY(return, restore_key(transaction, operation));
    } else {
      return make_error(ErrorCode::invalid_argument, "the difference has an invalid operation of type {}",
                        std::to_underlying(operation.type));
    }
  }
  restore.cursor = command.difference.next;
  restore.failure.reset();
  if (is_bucket(transaction) && restore.cursor.space == Address::Space::end) {
    FHV_TRY(return, restore_bucket_state(transaction, restore));
    restore.writer_cursor.emplace();
  }
  store_restore(transaction, restore);
  return EmptyReply{};
}

Result<bool> run_command(Transaction& transaction, const FenceWriters& command) {
  FHV_TRY_VALUE(return, restore, load_restore(transaction, command.number));
  if (!restore.writer_cursor) return true;
  FHV_TRY_VALUE(return, next_cursor, bucket::fence_writers(transaction, *restore.writer_cursor));
  restore.writer_cursor = std::move(next_cursor);
  restore.failure.reset();
  store_restore(transaction, restore);
  return !restore.writer_cursor;
}

Result<EmptyReply> run_command(Transaction& transaction, const ReportShardFailure& command) {
  FHV_TRY_VALUE(return, restore, load_restore(transaction, command.number));
  restore.failure = command.failure;
  store_restore(transaction, restore);
  return EmptyReply{};
}

}  // namespace fhv::snapshot
