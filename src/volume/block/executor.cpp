#include <algorithm>

#include "base/codec.h"
#include "base/try.h"
#include "ownership/shards.h"
#include "protocol/client_messages.h"
#include "volume/block/repetition.h"
#include "volume/block/snapshot_names.h"
#include "volume/block/snapshot_support.h"
#include "volume/block/writers.h"
#include "volume/block/zero_runs.h"
#include "volume/snapshot/readers.h"

namespace fhv::block {
namespace {

constexpr std::uint64_t kDiskObject = 0;
constexpr std::string_view kAttachmentKey = "attachment";
// The epoch of the latest restore. It is apart from the attachment, so that a read decodes nothing without one.
constexpr std::string_view kRestoreEpochKey = "attachment_restore";
constexpr std::string_view kConfirmedLossKey = "attachment_loss";
// The epoch of a restore that has set DiskDescription::may_have_outdated_client.
constexpr std::string_view kOutdatedClientKey = "attachment_outdated";
constexpr std::uint64_t kMapWindowSize = 16 * kMiB;
constexpr std::uint64_t kMaxMapLength = kGiB;

std::uint64_t round_up_to_sector(std::uint64_t offset) {
  return (offset + kSectorSize - 1) / kSectorSize * kSectorSize;
}

// Describes a prefix of [start, end), of which `ranges` are the first `max_count` allocated ones.
std::vector<Extent> convert_ranges(const std::vector<ExtentRange>& ranges, std::uint64_t start, std::uint64_t end,
                                   std::size_t max_count) {
  std::vector<Extent> extents;
  std::uint64_t position = start;
  for (const ExtentRange& range : ranges) {
    // NBD clients expect sector-aligned extents, so a partly written sector counts as allocated.
    const std::uint64_t range_start = std::max(position, range.offset / kSectorSize * kSectorSize);
    const std::uint64_t range_end = std::min(end, round_up_to_sector(range.offset + range.length));
    append_extent(extents, range_start - position, false);
    append_extent(extents, range_end - range_start, true);
    position = range_end;
  }
  if (ranges.size() < max_count) append_extent(extents, end - position, false);
  extents.resize(std::min(extents.size(), max_count));
  return extents;
}

template <typename T>
void append_entry(std::vector<T>& entries, const T& entry) {
  std::erase(entries, entry);
  if (entries.size() >= kMaxListLength) entries.erase(entries.begin());
  entries.push_back(entry);
}

// An owner before version 0.4 stored nothing for a client that had not written.
bool may_have_unrecorded_client(VolumeId volume, const Attachment& attachment) {
  return may_predate_client_records(volume) && !attachment.was_reset;
}

// Precondition: the epoch has just been raised.
void set_sole_holder(Attachment& attachment, const std::string& holder) {
  const bool was_fenced = std::ranges::count(attachment.fenced_holders, holder) != 0;
  const std::string second_holder = std::exchange(attachment.second_holder, {});
  std::vector<std::string>& fenced_holders = attachment.fenced_holders;
  for (const std::string& previous : {attachment.holder, second_holder}) {
    if (!previous.empty()) append_entry(fenced_holders, previous);
  }
  std::erase(fenced_holders, holder);
  if (holder == attachment.holder) return;
  for (const ProcessId process : std::exchange(attachment.shared_processes, {}))
    append_entry(attachment.fenced_processes, process);

  // The connections of `holder` that could write until now continue.
  if (holder.empty()) {
    attachment.admission_epoch.reset();
  } else if (attachment.holder.empty() && !was_fenced) {
    attachment.admission_epoch = attachment.holder_epoch;
  } else {
    attachment.admission_epoch = holder == second_holder ? attachment.second_admission_epoch : attachment.epoch;
  }
  attachment.holder = holder;
  attachment.holder_epoch = attachment.epoch;
}

class Executor {
 public:
  Executor(Transaction& transaction, const Bytes& data) : transaction_(transaction), data_(data) {}

  Result<Bytes> operator()(const Describe&) {
    FHV_TRY_VALUE(return, attachment, load_attachment(transaction_));
    FHV_TRY_VALUE(return, writers, load_writers(transaction_));
    FHV_TRY_VALUE(return, restore_epoch, load_restore_epoch());
    return encode(DiskDescription{
        .size_bytes = transaction_.get_properties().size_bytes,
        .attachment = attachment,
        .writers = std::move(writers),
        .reader_epoch = get_next_epoch(attachment) - 1,
        .restore_epoch = restore_epoch,
        .may_have_outdated_client = !attachment.was_reset && transaction_.get_value(kOutdatedClientKey)});
  }

  Result<Bytes> operator()(const Attach& command) {
    FHV_TRY(return, check_attachment_change(/*is_for_root=*/true));
    if (Status status = validate_holder(command.holder); !status && !command.holder.empty()) {
      return std::unexpected(status.error());
    }
    Result<Attachment> attachment = load_attachment(transaction_);
    if (!attachment) return std::unexpected(attachment.error());
    if (!command.takes_over &&
        !admits_writer(*attachment, command.holder, command.process, command.open_epoch.value_or(attachment->epoch))) {
      return encode_description(*attachment);
    }
    const std::uint64_t change_epoch = std::max(attachment->holder_epoch, attachment->second_admission_epoch);
    if (command.takes_over && change_epoch > command.open_epoch.value_or(change_epoch)) {
      return make_error(ErrorCode::fenced, "the holders of volume '{}' have changed at epoch {}, after epoch {}",
                        transaction_.get_properties().name, change_epoch, *command.open_epoch);
    }
    const Attachment previous = *attachment;
    raise_epoch(*attachment);
    if (!command.takes_over && !command.writer) attachment->are_writers_recorded = false;
    if (command.takes_over || attachment->holder.empty()) set_sole_holder(*attachment, command.holder);
    if (attachment->holder != previous.holder || attachment->second_holder != previous.second_holder) {
      require_spreading(*attachment);
      FHV_TRY(return, exclude_writers(transaction_, previous, *attachment));
    }
    if (command.holder.empty() && command.process) append_entry(attachment->shared_processes, command.process);
    if (command.writer && command.writer->id) {
      Writer writer = *command.writer;
      writer.holder = command.holder;
      writer.has_attached = true;
      FHV_TRY(return, record_writer(transaction_, std::move(writer)));
    }
    return store_attachment(*attachment);
  }

  Result<Bytes> operator()(const RecordWriter& command) {
    FHV_TRY(return, check_attachment_change(/*is_for_root=*/true));
    FHV_TRY(return, command.writer.holder.empty() ? Status() : validate_holder(command.writer.holder));
    if (!command.snapshot_name.empty())
      FHV_TRY(return, check_snapshot_name_unreserved(transaction_, command.snapshot_name));
    if (!command.writer.id) return make_error(ErrorCode::invalid_argument, "a writer's id must not be 0");
    FHV_TRY(return, record_writer(transaction_, command.writer));
    return Bytes{};
  }

  Result<Bytes> operator()(const RemoveWriter& command) {
    FHV_TRY(return, check_attachment_change(/*is_for_root=*/true));
    FHV_TRY(return, remove_writer(transaction_, command.writer));
    return Bytes{};
  }

  Result<Bytes> operator()(const ResetWriters&) {
    FHV_TRY(return, check_attachment_change(/*is_for_root=*/true));
    FHV_TRY(return, reset_writers(transaction_));
    snapshot::remove_readers(transaction_, /*cut=*/0);
    FHV_TRY_VALUE(return, attachment, load_attachment(transaction_));
    attachment.are_writers_recorded = true;
    attachment.was_reset = true;
    fence_connections(attachment);
    require_spreading(attachment);
    return store_attachment(attachment);
  }

  Result<Bytes> operator()(const Share& command) {
    FHV_TRY(return, check_attachment_change(/*is_for_root=*/true));
    FHV_TRY(return, validate_holder(command.holder));
    FHV_TRY_VALUE(return, attachment, load_attachment(transaction_));
    if (command.holder == attachment.holder || command.holder == attachment.second_holder) {
      return encode_description(attachment);
    }
    const std::string& name = transaction_.get_properties().name;
    if (attachment.holder.empty()) {
      return make_error(ErrorCode::invalid_argument,
                        "volume '{}' has no holder to share it with '{}'; run `fhv attachment take` for the source of "
                        "the migration first",
                        name, command.holder);
    }
    if (!attachment.second_holder.empty()) {
      return make_error(
          ErrorCode::exists,
          "volume '{}' already has the holders '{}' and '{}'; run `fhv attachment take` for one of them first", name,
          attachment.holder, attachment.second_holder);
    }
    const Attachment previous = attachment;
    attachment.second_holder = command.holder;
    raise_epoch(attachment);
    attachment.second_admission_epoch = attachment.epoch;
    std::erase(attachment.fenced_holders, command.holder);
    FHV_TRY(return, exclude_writers(transaction_, previous, attachment));
    return store_attachment(attachment);
  }

  Result<Bytes> operator()(const Fence& command) {
    FHV_TRY_VALUE(return, attachment, adopt_attachment(command.attachment));
    return encode_description(attachment);
  }

  Result<Bytes> operator()(const ConfirmFence& command) {
    FHV_TRY(return, check_attachment_change(/*is_for_root=*/true));
    FHV_TRY_VALUE(return, attachment, load_attachment(transaction_));
    if (attachment.unspread_epoch <= command.epoch) attachment.unspread_epoch = 0;
    return store_attachment(attachment);
  }

  Result<Bytes> operator()(const Read& command) {
    if (Status status = check_request(false, command.offset, command.length, kMaxIoSize); !status) {
      return std::unexpected(status.error());
    }
    FHV_TRY(return, check_reader(command.open_epoch));
    transaction_.attach_extent({kDiskObject, command.offset, command.length});
    return Bytes{};
  }

  Result<Bytes> operator()(const Write& command) {
    Result<Bytes> rejection = check_modification(command, data_.size(), kMaxIoSize);
    if (!rejection || !rejection->empty()) return rejection;
    std::uint64_t position = 0;
    for (const Extent& run : split_zero_runs(command.offset, data_.view())) {
      if (run.is_allocated) {
        transaction_.write_extent(kDiskObject, command.offset + position, data_.slice(position, run.length));
      } else {
        transaction_.punch_extent({kDiskObject, command.offset + position, run.length});
      }
      position += run.length;
    }
    return record_modification(transaction_, command.writer, command.tag, data_.size(), command.previous_part);
  }

  Result<Bytes> operator()(const Zero& command) {
    Result<Bytes> rejection = check_modification(command, command.length, kMaxVolumeSize);
    if (!rejection || !rejection->empty()) return rejection;
    transaction_.punch_extent({kDiskObject, command.offset, command.length});
    return record_modification(transaction_, command.writer, command.tag, command.length, std::nullopt);
  }

  Result<Bytes> operator()(const FindTag& command) {
    FHV_TRY(return, check_request_type(/*is_mutation=*/false));
    return encode(search_tags(transaction_, command));
  }

  Result<Bytes> operator()(const MapExtents& command) {
    if (Status status = check_request(false, command.offset, command.length, kMaxVolumeSize); !status) {
      return std::unexpected(status.error());
    }
    const std::size_t max_count = std::clamp(command.max_count, 1U, kMaxExtentCount);
    FHV_TRY(return, check_reader(command.open_epoch));
    const auto [ranges, end] = list_allocated_ranges(command, max_count);
    return encode(convert_ranges(ranges, command.offset, end, max_count));
  }

  Result<std::vector<Extent>> map_changed_extents(const MapExtents& command, Sequence after) {
    FHV_TRY(return, check_request(false, command.offset, command.length, kMaxVolumeSize));
    const std::size_t max_count = std::clamp(command.max_count, 1U, kMaxExtentCount);
    FHV_TRY(return, command.open_epoch ? check_reader(command.open_epoch) : Status());
    std::vector<ExtentRange> ranges =
        transaction_.list_changed_extents({kDiskObject, command.offset, command.length}, after, max_count);
    const std::uint64_t end = take_listing_end(ranges, command.offset + command.length);
    return convert_ranges(ranges, command.offset, end, max_count);
  }

  Status fence_open_clients() {
    FHV_TRY_VALUE(return, attachment, load_attachment(transaction_));
    fence_connections(attachment);
    store_attachment(attachment);
    transaction_.put_value(std::string(kRestoreEpochKey), encode(attachment.epoch));
    if (may_have_unrecorded_client(transaction_.get_volume_id(), attachment))
      transaction_.put_value(std::string(kOutdatedClientKey), encode(attachment.epoch));
    return {};
  }

  // Returns the shard's attachment after the change.
  Result<Attachment> adopt_attachment(const Attachment& issued) {
    FHV_TRY(return, check_attachment_change(/*is_for_root=*/false));
    if (issued.format_version != Attachment{}.format_version || encode(issued).size() > kMaxAttachmentSize)
      return make_error(ErrorCode::invalid_argument, "the attachment with epoch {} is malformed", issued.epoch);
    Result<Attachment> stored = load_attachment(transaction_);
    if (!stored || stored->epoch >= issued.epoch) return stored;
    store_attachment(issued);
    return issued;
  }

 private:
  // Returns `end`, or where the listing `ranges` has stopped early. The rest of a sector that it has examined in part
  // then counts as listed.
  static std::uint64_t take_listing_end(std::vector<ExtentRange>& ranges, std::uint64_t end) {
    if (ranges.empty() || ranges.back().length != 0) return end;
    const std::uint64_t stop = ranges.back().offset;
    end = std::min(end, round_up_to_sector(stop));
    ranges.back().length = end - stop;
    if (end == stop) ranges.pop_back();
    return end;
  }

  // Returns the allocated ranges in a prefix of the command's range, and the end of that prefix. The index may hold one
  // extent per 4 KiB of a range, so the prefix is limited to what the event loop lists in about a millisecond.
  std::pair<std::vector<ExtentRange>, std::uint64_t> list_allocated_ranges(const MapExtents& command,
                                                                           std::size_t max_count) {
    std::vector<ExtentRange> ranges;
    std::uint64_t end = command.offset, allocated_bytes = 0;
    const std::uint64_t limit =
        command.offset + std::min(command.length, transaction_.is_punching() ? kMapWindowSize : kMaxMapLength);
    // A window with few allocated bytes can have very many extents. The size doubles, so that the listings are few.
    for (std::uint64_t window_size = kMapWindowSize;
         end < limit && allocated_bytes < kMapWindowSize && ranges.size() < max_count; window_size *= 2) {
      const std::uint64_t start = std::exchange(end, std::min(limit, (end / window_size + 1) * window_size));
      for (const ExtentRange& range :
           transaction_.list_extents({kDiskObject, start, end - start}, max_count - ranges.size())) {
        allocated_bytes += ranges.emplace_back(range).length;
      }
      if (const std::uint64_t stop = take_listing_end(ranges, end); stop < end) return {std::move(ranges), stop};
    }
    return {std::move(ranges), end};
  }

  // An accepted loss can return the root to an epoch that its shards have passed, but it starts a new generation.
  std::uint64_t get_next_epoch(const Attachment& attachment) const {
    const bool has_shards = is_sharded(transaction_.get_properties());
    return std::max(attachment.epoch + 1, has_shards ? transaction_.get_generation() << 32 : 0);
  }

  void raise_epoch(Attachment& attachment) const { attachment.epoch = get_next_epoch(attachment); }

  // Only the connections that are opened afterwards may write.
  void fence_connections(Attachment& attachment) const {
    raise_epoch(attachment);
    attachment.holder_epoch = attachment.second_admission_epoch = attachment.epoch;
    attachment.admission_epoch.reset();
  }

  void require_spreading(Attachment& attachment) const {
    if (is_sharded(transaction_.get_properties())) attachment.unspread_epoch = attachment.epoch;
  }

  Result<std::uint64_t> load_restore_epoch() {
    const std::optional<Bytes> value = transaction_.get_value(kRestoreEpochKey);
    return value ? decode<std::uint64_t>(*value) : 0;
  }

  // A reader from before a restore could otherwise combine the old content of one shard with the new one of another.
  Status check_reader(std::optional<std::uint64_t> open_epoch) {
    if (transaction_.is_snapshot_selected()) return {};
    FHV_TRY_VALUE(return, restore_epoch, load_restore_epoch());
    if (open_epoch.value_or(0) >= restore_epoch) return {};
    return make_error(ErrorCode::fenced, "volume '{}' was restored after this client opened it",
                      transaction_.get_properties().name);
  }

  Status check_attachment_change(bool is_for_root) const {
    if (has_parent(transaction_.get_properties()) != is_for_root) return check_request_type(true);
    return make_error(ErrorCode::invalid_argument, "the command needs {}, not '{}'",
                      is_for_root ? "the root of a disk" : "a further shard",
                      get_display_name(transaction_.get_properties()));
  }

  Bytes store_attachment(const Attachment& attachment) {
    transaction_.put_value(std::string(kAttachmentKey), encode(attachment));
    return encode_description(attachment);
  }

  Bytes encode_description(const Attachment& attachment) const {
    return encode(DiskDescription{transaction_.get_properties().size_bytes, attachment});
  }

  Status check_request_type(bool is_mutation) const {
    if (transaction_.is_read_only() != is_mutation) return {};
    return make_error(ErrorCode::invalid_argument, "the block command {} a request id",
                      is_mutation ? "requires" : "must not have");
  }

  Status check_request(bool is_mutation, std::uint64_t offset, std::uint64_t length, std::uint64_t max_length) const {
    const std::uint64_t size = get_local_size(transaction_.get_properties());
    if (length == 0 || length > max_length) {
      return make_error(ErrorCode::invalid_argument, "length {} is not between 1 and {}", length, max_length);
    }
    if (offset > size || length > size - offset) {
      return make_error(ErrorCode::invalid_argument, "offset {} and length {} exceed the volume size {}", offset,
                        length, size);
    }
    return check_request_type(is_mutation);
  }

  // A further shard's accepted loss can include a Fence. Returns its generation until a writer brings an attachment
  // that it has read from the root since, and then 0.
  Result<Generation> find_unconfirmed_loss(bool has_attachment, std::optional<Generation> known_loss) {
    const Generation loss = transaction_.get_loss_generation();
    if (loss == 0 || !has_parent(transaction_.get_properties())) return 0;
    const std::optional<Bytes> value = transaction_.get_value(kConfirmedLossKey);
    FHV_TRY_VALUE(return, confirmed_loss, value ? decode<Generation>(*value) : 0);
    if (confirmed_loss == loss) return 0;
    if (!has_attachment || known_loss != loss) return loss;
    transaction_.put_value(std::string(kConfirmedLossKey), encode(loss));
    return 0;
  }

  // Returns the encoded Attachment if `epoch` is not current, and otherwise no bytes. The rejection is a result rather
  // than an error so that it is deduplicated, and therefore stays definite after an attempt with an unknown outcome.
  template <typename Modification>
  Result<Bytes> check_modification(const Modification& command, std::uint64_t length, std::uint64_t max_length) {
    FHV_TRY(return, check_request(true, command.offset, length, max_length));
    FHV_TRY_VALUE(return, attachment,
                        command.attachment ? adopt_attachment(*command.attachment) : load_attachment(transaction_));
    FHV_TRY_VALUE(return, unconfirmed_loss, find_unconfirmed_loss(command.attachment.has_value(), command.known_loss));
    if (unconfirmed_loss != 0) return encode(Attachment{.unconfirmed_loss = unconfirmed_loss});
    const bool is_unattached_shard = attachment.epoch == 0 && has_parent(transaction_.get_properties());
    const bool is_current = attachment.epoch == command.epoch && !is_unattached_shard;
    if (!is_current) return encode(attachment);
    if (command.precedents) {
      FHV_TRY(return, check_precedents(transaction_, command.writer, {kDiskObject, command.offset, length},
                                       *command.precedents));
    }
    return Bytes{};
  }

  Transaction& transaction_;
  const Bytes& data_;
};

// `get_value(key)` returns the Result<std::optional<Bytes>> of one of the disk's keys.
template <typename GetFunction>
Result<Attachment> read_attachment(GetFunction get_value) {
  FHV_TRY_VALUE(return, value, get_value(kAttachmentKey));
  if (!value) return Attachment{.are_writers_recorded = true};
  FHV_TRY_VALUE(return, attachment, decode<Attachment>(*value));
  if (attachment.format_version != Attachment{}.format_version) {
    return make_error(ErrorCode::unsupported, "unknown attachment format version {}", attachment.format_version);
  }
  const bool names_writer = !attachment.holder.empty() || !attachment.shared_processes.empty();
  if (attachment.are_writers_recorded || names_writer) return attachment;
  // An earlier release also stored an attachment for a restore or an import. With that epoch, nobody has attached to
  // the current content.
  FHV_TRY_VALUE(return, restore_epoch, get_value(kRestoreEpochKey));
  attachment.are_writers_recorded = restore_epoch && decode<std::uint64_t>(*restore_epoch) == attachment.epoch;
  return attachment;
}

}  // namespace

Result<Attachment> load_attachment(Transaction& transaction) {
  return read_attachment(
      [&](std::string_view key) -> Result<std::optional<Bytes>> { return transaction.get_value(key); });
}

Result<Attachment> load_attachment(Store& store, VolumeId volume) {
  return read_attachment([&](std::string_view key) { return store.get_value(volume, key); });
}

Status check_no_writers(Store& store, VolumeId volume, const std::string& volume_name) {
  FHV_TRY_VALUE(return, attachment, load_attachment(store, volume));
  FHV_TRY_VALUE(return, writers, load_writers(store, volume));
  return check_writers_closed(attachment, writers, volume_name);
}

Result<bool> may_have_unbound_client(Store& store, VolumeId volume) {
  FHV_TRY_VALUE(return, attachment, load_attachment(store, volume));
  FHV_TRY_VALUE(return, writers, load_writers(store, volume));
  if (may_have_unrecorded_client(volume, attachment)) return true;
  return !attachment.are_writers_recorded || !std::ranges::all_of(writers, is_bound);
}

Status check_no_writers(Transaction& transaction) {
  FHV_TRY_VALUE(return, attachment, load_attachment(transaction));
  FHV_TRY_VALUE(return, writers, load_writers(transaction));
  Status status = check_writers_closed(attachment, writers, transaction.get_properties().name);
  if (!status) status.error().code = ErrorCode::fenced;
  return status;
}

Status adopt_restore_fence(Transaction& transaction, const Attachment& issued) {
  FHV_TRY(return, Executor(transaction, {}).adopt_attachment(issued));
  transaction.put_value(std::string(kRestoreEpochKey), encode(issued.epoch));
  return {};
}

Status fence_open_clients(Transaction& transaction) { return Executor(transaction, {}).fence_open_clients(); }

Result<std::vector<Extent>> map_changed_extents(Transaction& transaction, const MapExtents& command, Sequence after) {
  return Executor(transaction, {}).map_changed_extents(command, after);
}

bool is_allowed_during_restore(const Bytes& command) {
  const Result<Command> decoded = decode<Command>(command);
  if (!decoded) return false;
  if (const auto* description = std::get_if<Describe>(&*decoded)) return description->is_for_close;
  if (const auto* record = std::get_if<RecordWriter>(&*decoded)) return record->writer.id && record->writer.is_reader;
  return std::holds_alternative<RemoveWriter>(*decoded);
}

bool admits_writer(const Attachment& attachment, const std::string& holder, ProcessId process,
                   std::uint64_t open_epoch) {
  if (holder.empty() && std::ranges::count(attachment.fenced_processes, process) != 0) return false;
  if (attachment.holder.empty()) {
    if (!holder.empty() && attachment.fenced_holders.size() >= kMaxListLength) return false;
    return open_epoch >= attachment.holder_epoch && std::ranges::count(attachment.fenced_holders, holder) == 0;
  }
  if (holder == attachment.holder) return open_epoch >= attachment.admission_epoch.value_or(attachment.holder_epoch);
  return !holder.empty() && holder == attachment.second_holder && open_epoch >= attachment.second_admission_epoch;
}

Status validate_holder(std::string_view holder) {
  if (!holder.empty() && holder.size() <= kMaxHolderLength) return {};
  return make_error(ErrorCode::invalid_argument, "holder name has {} bytes, expected 1 to {}", holder.size(),
                    kMaxHolderLength);
}

}  // namespace fhv::block

fhv::Result<fhv::Bytes> fhv::execute_block_command(Transaction& transaction, const Bytes& command, const Bytes& data) {
  const Result<block::Command> decoded = decode<block::Command>(command);
  if (!decoded) return make_error(ErrorCode::invalid_argument, "malformed block command of {} bytes", command.size());
  return std::visit(block::Executor(transaction, data), *decoded);
}
