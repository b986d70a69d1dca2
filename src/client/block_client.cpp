#include "client/block_client.h"

#include "base/try.h"
#include "client/open_retry.h"
#include "client/snapshot_client.h"
#include "io/partial_effect.h"

namespace fhv::block {
namespace {

constexpr Duration kBusyRetryInterval = 20ms;
constexpr Duration kReaderRecordTimeout = 1s;
constexpr Duration kReaderRecordInterval = 5s;

template <typename Reply>
Task<Result<Reply>> execute_command(VolumeClient& volume, Command command, bool is_mutation = false) {
  const Result<IoReply> reply = co_await volume.execute({.command = encode(command), .is_mutation = is_mutation});
  if (!reply) co_return std::unexpected(reply.error());
  co_return decode<Reply>(reply->result);
}

Status check_kind(const VolumeProperties& properties) {
  if (properties.kind == VolumeKind::block) return {};
  return make_error(ErrorCode::invalid_argument, "volume '{}' has kind {}, not block", properties.name,
                    get_kind_name(properties.kind));
}

// True if the request that failed with `error` is to be repeated until its timeout.
bool is_worth_retrying(const Error& error, bool waits_if_detached) {
  if (waits_if_detached || error.code != ErrorCode::wrong_state) return is_retryable(error);
  const std::optional<VolumeStatus> status = get_refusal_status(error);
  return !status || status->state != LocalState::detached;
}

Task<Result<DiskDescription>> describe_disk(VolumeClient& volume, Duration attach_timeout, bool waits_if_detached) {
  // A slow owner's answer to a command is awaited, whereas the timeout is for one that refuses.
  if (volume.get_configuration().properties.kind == VolumeKind::block) {
    const Instant deadline = get_time() + attach_timeout;
    Result<DiskDescription> description = co_await execute_command<DiskDescription>(volume, Describe{});
    if (description || !is_worth_retrying(description.error(), waits_if_detached) || get_time() >= deadline)
      co_return description;
    attach_timeout = deadline - get_time();
  }
  // The kind is checked after the owner has confirmed that the cached volume still exists.
  if (Status status = co_await volume.wait_until_attached(attach_timeout); !status) {
    co_return std::unexpected(std::move(status.error()));
  }
  FHV_TRY(co_return, check_kind(volume.get_configuration().properties));
  co_return co_await execute_command<DiskDescription>(volume, Describe{});
}

Task<Status> run_part(Task<Status> part, Status& unknown_outcome) {
  Status status = co_await part;
  if (!status && is_outcome_unknown(status.error().code)) unknown_outcome = status;
  co_return status;
}

// A refusal of one part does not show that the request had no effect (R10). A final error such as `no_space` stays,
// since a resend would get it again, unless another part can still take effect.
Task<Status> await_concurrent_parts(std::vector<Task<Status>> parts) {
  Status unknown_outcome;
  for (Task<Status>& part : parts) part = run_part(std::move(part), unknown_outcome);
  Status status = co_await await_first_failure(std::move(parts), kMaxConcurrentShardCount);
  if (!unknown_outcome) co_return unknown_outcome;
  if (status || !is_retryable(status.error()) || status.error().code == ErrorCode::conflict) co_return status;
  co_return make_partial_failure(status.error(), "the request has several parts");
}

Task<Status> await_parts(std::vector<Task<Status>> parts) {
  return parts.size() == 1 ? std::move(parts.front()) : await_concurrent_parts(std::move(parts));
}

WriteTag get_part_tag(const std::optional<ModificationId>& id, std::uint64_t end_offset) {
  return id && id->tag ? WriteTag{id->tag.value + end_offset} : WriteTag();
}

ClientId get_part_client(ClientId client, std::size_t part_index) { return {client.value + 2 * part_index}; }

std::optional<ModificationId> get_part_id(std::optional<ModificationId> id, std::size_t part_index) {
  if (id) id->first_request.client = get_part_client(id->first_request.client, part_index);
  return id;
}

std::optional<Precedents> get_part_precedents(std::optional<Precedents> precedents, std::size_t part_index) {
  if (!precedents) return std::nullopt;
  for (AttemptRange& attempts : precedents->attempts) attempts.client = get_part_client(attempts.client, part_index);
  return precedents;
}

Task<Status> fence_shard(VolumeClient& root, VolumeId id, const Attachment& attachment) {
  FHV_TRY_VALUE(co_return, shard, co_await root.open_shard(id));
  FHV_TRY(co_return, co_await execute_command<DiskDescription>(*shard, Fence{attachment}, /*is_mutation=*/true));
  co_return Status();
}

}  // namespace

DiskClient::DiskClient(std::shared_ptr<VolumeClient> volume, std::string holder, DiskDescription description,
                       std::optional<snapshot::SnapshotInfo> snapshot)
    : head_(std::move(volume)),
      volume_(snapshot ? snapshot::make_snapshot_view(head_, snapshot->cut) : head_),
      holder_(std::move(holder)),
      snapshot_(std::move(snapshot)),
      description_(std::move(description)),
      properties_(volume_->get_configuration().properties),
      shards_(snapshot_ ? snapshot_->shard_count : count_shards(properties_)),
      open_epoch_(description_.attachment.epoch),
      reader_epoch_(std::max(open_epoch_, description_.reader_epoch)) {
  shards_.front().volume = volume_;
}

Task<Result<std::unique_ptr<DiskClient>>> DiskClient::open_disk(Client& client, std::string name, std::string holder,
                                                                Duration attach_timeout, bool waits_if_detached) {
  const Instant deadline = get_time() + attach_timeout;
  const auto open_volume = [&](const std::string& volume_name) {
    return retry_while_unreachable(std::min(client.get_retry_timeout(), deadline - get_time()),
                                   std::bind_front(&Client::open_volume, &client, volume_name));
  };
  if (snapshot::is_snapshot_path(name)) {
    FHV_TRY_VALUE(co_return, path, snapshot::parse_snapshot_path(name));
    for (bool is_first_attempt = true;; is_first_attempt = false) {
      FHV_TRY_VALUE(co_return, root, co_await open_volume(path.volume_name));
      Result<std::unique_ptr<DiskClient>> disk = co_await open_snapshot(root, path.snapshot_name);
      // The name of a cached volume that was deleted may have a new one.
      const bool may_be_deleted =
          !disk && (root->get_configuration().is_deleted || disk.error().code == ErrorCode::permission_denied);
      if (may_be_deleted && is_first_attempt) continue;
      if (disk || !is_worth_retrying(disk.error(), waits_if_detached) || get_time() >= deadline) co_return disk;
      if (!co_await root->wait_until_attached(deadline - get_time())) co_return disk;
    }
  }
  for (bool is_first_attempt = true;; is_first_attempt = false) {
    Result<std::shared_ptr<VolumeClient>> volume = co_await open_volume(name);
    if (!volume) co_return std::unexpected(std::move(volume.error()));
    // Locating a volume in a large fleet can use up the timeout, and the owner must still be asked once.
    Result<DiskDescription> description =
        co_await describe_disk(**volume, std::max(deadline - get_time(), attach_timeout / 2), waits_if_detached);
    if (description) {
      co_return std::unique_ptr<DiskClient>(new DiskClient(*volume, std::move(holder), std::move(*description)));
    }
    // The credential may cover a later volume of the name instead of the cached one.
    if (description.error().code == ErrorCode::permission_denied && is_first_attempt) continue;
    // Either the cached volume was deleted and the name may have a new one, or a handoff began just now.
    const bool is_transient =
        description.error().code == ErrorCode::not_found || is_worth_retrying(description.error(), waits_if_detached);
    if (!is_transient || get_time() >= deadline) co_return std::unexpected(std::move(description.error()));
    if (description.error().code == ErrorCode::busy) co_await sleep_for(kBusyRetryInterval);
  }
}

Task<Result<std::unique_ptr<DiskClient>>> DiskClient::open_disk(std::shared_ptr<VolumeClient> volume,
                                                                std::string holder) {
  FHV_TRY_VALUE(co_return, description, co_await execute_command<DiskDescription>(*volume, Describe{}));
  co_return std::unique_ptr<DiskClient>(new DiskClient(std::move(volume), std::move(holder), std::move(description)));
}

Task<Result<std::unique_ptr<DiskClient>>> DiskClient::open_snapshot(std::shared_ptr<VolumeClient> root,
                                                                    std::string name) {
  FHV_TRY_VALUE(co_return, snapshot, co_await snapshot::find_snapshot(*root, std::move(name)));
  FHV_TRY(co_return, check_kind(root->get_configuration().properties));
  const DiskDescription description{.size_bytes = snapshot.size_bytes};
  co_return std::unique_ptr<DiskClient>(new DiskClient(std::move(root), {}, description, snapshot));
}

Task<> DiskClient::prepare_shards(Duration timeout) {
  std::vector<Task<Status>> descriptions;
  for (std::uint32_t index = 1; index < shards_.size(); ++index) descriptions.push_back(describe_shard(index));
  const Future<Status> result =
      start_task(preparation_, await_first_failure(std::move(descriptions), kMaxConcurrentShardCount));
  co_await result.wait_for(timeout);
}

Task<Status> DiskClient::describe_shard(std::uint32_t index) {
  FHV_TRY(co_return, co_await open_shard(index));
  FHV_TRY(co_return, co_await execute_command<DiskDescription>(*shards_[index].volume, Describe{}));
  if (connection_ != nullptr) shards_[index].volume->record_base(*connection_);
  co_return Status();
}

// A shard that was down during the deletion serves until an orchestrator deletes it.
Status DiskClient::check_root_exists() const {
  if (!volume_->get_configuration().is_deleted) return {};
  return make_error(ErrorCode::not_found, "volume '{}' was deleted", properties_.name);
}

Task<Status> DiskClient::open_shard(std::uint32_t index) {
  FHV_TRY(co_return, check_root_exists());
  if (shards_[index].volume) co_return Status();
  FHV_TRY_VALUE(co_return, shard, co_await volume_->open_shard(get_shard_id(get_volume_id(), properties_, index)));
  shards_[index].volume = std::move(shard);
  co_return Status();
}

// The owner checks the range of a whole disk, except against a snapshot's size.
Result<ShardRange> DiskClient::find_range(std::uint64_t offset, std::uint64_t length) const {
  const std::uint64_t size = snapshot_ ? snapshot_->size_bytes : properties_.size_bytes;
  if ((shards_.size() > 1 || snapshot_) && (offset >= size || length > size - offset)) {
    return make_error(ErrorCode::invalid_argument, "offset {} and length {} exceed the volume size {}", offset, length,
                      size);
  }
  return find_shard_range(properties_, offset, length);
}

void DiskClient::bind_connection(CallerConnection& connection, const WriterIdentity& identity, HoldMode mode) {
  identity_ = identity;
  connection_ = &connection;
  for (const Shard& shard : shards_) {
    if (shard.volume) shard.volume->record_base(connection);
  }
  open_hold_ = volume_->hold_open(mode);
}

Writer DiskClient::make_writer_record() const {
  return {.id = identity_.writer,
          .holder = identity_.is_reader ? "" : holder_,
          .is_process = static_cast<bool>(identity_.process),
          .peer = identity_.peer,
          .group = identity_.group,
          .is_reader = identity_.is_reader,
          .states_export_id = identity_.states_export_id};
}

void DiskClient::unbind_connection() {
  deferred_record_.cancel();
  connection_ = nullptr;
}

Task<Result<bool>> DiskClient::record_writer(Duration timeout, bool waits_if_detached) {
  if (!identity_.writer) co_return true;
  const Status status = co_await store_client_record(timeout, waits_if_detached);
  if (status) co_return true;
  if (is_retryable(status.error())) co_return std::unexpected(status.error());
  co_return co_await has_writer_record();
}

Task<Status> DiskClient::store_client_record(Duration timeout, bool waits_if_detached) {
  for (const Instant deadline = get_time() + timeout;; co_await sleep_for(kBusyRetryInterval)) {
    const Status status = co_await send_writer_record();
    if (status || get_time() >= deadline || !is_worth_retrying(status.error(), waits_if_detached)) co_return status;
  }
}

Task<Status> DiskClient::send_writer_record() {
  const Command command = RecordWriter{make_writer_record(), snapshot_ ? snapshot_->name : ""};
  FHV_TRY(co_return, co_await head_->execute({.command = encode(command), .is_mutation = true}));
  // A later owner would take a mutation beyond the base for another connection's write.
  volume_->record_base(*connection_);
  co_return Status();
}

Task<Status> DiskClient::record_reader() {
  const Future<Status> first_status;
  deferred_record_.spawn(repeat_reader_record(first_status));
  if (!co_await first_status.wait_for(kReaderRecordTimeout)) co_return Status();
  const Status& status = first_status.get_value();
  co_return !status && status.error().code == ErrorCode::not_found ? status : Status();
}

Task<> DiskClient::repeat_reader_record(Future<Status> first_status) {
  while (true) {
    const Status status = co_await send_writer_record();
    first_status.set_value(status);
    if (status || status.error().code == ErrorCode::not_found) co_return;
    co_await sleep_for(kReaderRecordInterval);
  }
}

// Yields true if the disk counts as open without a new record: an earlier connection has left one of the writer that
// still prevents a restore, or the records are incomplete until a reset.
Task<Result<bool>> DiskClient::has_writer_record() {
  FHV_TRY_VALUE(co_return, description, co_await execute_command<DiskDescription>(*volume_, Describe{}));
  if (!description.attachment.are_writers_recorded) co_return true;
  co_return std::ranges::any_of(description.writers, [&](const Writer& record) {
    return record.id == identity_.writer && record.holder == holder_ && prevents_restore(record);
  });
}

Task<Status> DiskClient::remove_writer(std::function<bool()> is_closed) {
  FHV_TRY_VALUE(co_return, description,
                co_await execute_command<DiskDescription>(*head_, Describe{.is_for_close = true}));
  for (const Writer& writer : description.writers) {
    if (writer.id != identity_.writer || writer.group != identity_.group || writer.is_fenced || !is_closed()) continue;
    const Command command = RemoveWriter{writer};
    FHV_TRY(co_return, co_await head_->execute({.command = encode(command), .is_mutation = true}));
  }
  co_return Status();
}

Task<Status> DiskClient::attach_writer() {
  is_attaching_ = true;
  const auto finish_attach = [](DiskClient* disk) {
    disk->is_attaching_ = false;
    disk->attach_finished_.notify_all();
  };
  const std::unique_ptr<DiskClient, decltype(finish_attach)> guard(this);

  const Attach command{holder_, false, open_epoch_, identity_.process, make_writer_record()};
  FHV_TRY(co_return, co_await change_attachment(command));
  if (!is_writable()) co_return make_fenced_error();
  open_epoch_ = description_.attachment.epoch;
  if (description_.attachment.unspread_epoch != 0) {
    FHV_TRY(co_return, co_await spread_attachment());
  }
  is_attached_ = true;
  co_return Status{};
}

Task<Status> DiskClient::take_volume(std::optional<std::uint64_t> known_epoch) {
  return fence_writers(Attach{holder_, true, known_epoch});
}

Task<Status> DiskClient::reset_writers() { return fence_writers(ResetWriters{}); }

// It also spreads a change that fences nobody on the root, since after an accepted loss a shard can have other holders.
Task<Status> DiskClient::fence_writers(Command command) {
  FHV_TRY(co_return, co_await change_attachment(std::move(command)));
  if (!is_sharded(volume_->get_configuration().properties)) co_return Status();
  const Status spread = co_await spread_attachment();
  if (spread) co_return Status();
  co_return make_partial_failure(
      spread.error(),
      fmt::format("the attachment of volume '{}' has changed, but not on every shard, so repeat the command",
                  properties_.name));
}

// Completes a takeover, also one whose client has crashed. The map is at least as recent as the attachment.
Task<Status> DiskClient::spread_attachment() {
  const Attachment attachment = description_.attachment;
  const VolumeProperties& root = volume_->get_configuration().properties;
  std::vector<Task<Status>> fences;
  for (std::uint32_t index = 1; index < count_shards(root); ++index)
    fences.push_back(fence_shard(*volume_, get_shard_id(get_volume_id(), root, index), attachment));
  FHV_TRY(co_return, co_await await_first_failure(std::move(fences), kMaxConcurrentShardCount));
  FHV_TRY(co_return, co_await change_attachment(ConfirmFence{attachment.epoch}));
  // The reply has the same epoch, and so is not adopted.
  if (description_.attachment.unspread_epoch <= attachment.epoch) description_.attachment.unspread_epoch = 0;
  co_return Status();
}

Task<Status> DiskClient::share_volume() { return change_attachment(Share{holder_}); }

Task<Status> DiskClient::change_attachment(Command command) {
  FHV_TRY_VALUE(co_return, reply, co_await execute_command<DiskDescription>(*volume_, command, /*is_mutation=*/true));
  adopt_attachment(std::move(reply.attachment));
  co_return Status{};
}

Task<Result<Bytes>> DiskClient::read_range(std::uint64_t offset, std::uint64_t length) {
  std::vector<ShardRange> ranges;
  do {
    FHV_TRY_VALUE(co_return, range, find_range(offset, length));
    ranges.push_back(range);
    offset += range.length;
    length -= range.length;
  } while (length > 0);
  std::vector<ByteChain> parts(ranges.size());
  std::vector<Task<Status>> reads;
  reads.reserve(ranges.size());
  for (std::size_t index = 0; index < ranges.size(); ++index)
    reads.push_back(read_part(ranges[index], index + 1 < ranges.size(), parts[index]));
  FHV_TRY(co_return, co_await await_parts(std::move(reads)));
  for (std::size_t index = 1; index < parts.size(); ++index)
    std::ranges::move(parts[index], std::back_inserter(parts.front()));
  co_return Bytes::concatenate(parts.front());
}

std::optional<std::uint64_t> DiskClient::get_reader_epoch() const {
  return snapshot_ ? std::nullopt : std::optional(reader_epoch_);
}

Task<Status> DiskClient::read_part(ShardRange range, bool is_continued, ByteChain& data) {
  FHV_TRY(co_return, co_await open_shard(range.index));
  FHV_TRY_VALUE(co_return, reply,
                co_await shards_[range.index].volume->execute(
                    {encode(Command{Read{range.offset, range.length, get_reader_epoch(), is_continued}})}));
  if (get_total_size(reply.data) != range.length) {
    co_return make_error(ErrorCode::corrupt, "a read of {} bytes returned {}", range.length,
                         get_total_size(reply.data));
  }
  data = std::move(reply.data);
  co_return Status();
}

template <typename Modification>
Task<Status> DiskClient::execute_modification(std::uint32_t index, Modification command, Bytes data,
                                              std::optional<ModificationId> id) {
  FHV_TRY(co_return, co_await open_shard(index));
  Shard& shard = shards_[index];
  command.writer = identity_.is_tcp_client ? WriterId{identity_.peer.value} : identity_.writer;
  for (std::uint64_t attempt_index = 0;; ++attempt_index) {
    while (is_attaching_) co_await attach_finished_.wait();
    if (!is_writable()) co_return make_fenced_error();
    if (!is_attached_) {
      if (Status status = co_await attach_writer(); !status) co_return status;
    }

    command.epoch = description_.attachment.epoch;
    command.known_loss = shard.known_loss;
    command.attachment.reset();
    if (index > 0 && shard.epoch != command.epoch) command.attachment = description_.attachment;
    IoCall call{.command = encode(Command{command}), .data = data, .is_mutation = true, .connection = connection_};
    bool may_be_superseded = false;
    if (id) {
      const std::uint64_t number = call.request_id.emplace(id->first_request).number += attempt_index;
      may_be_superseded = number < *id->last_number;
      *id->last_number = std::max(*id->last_number, number);
    }
    Result<IoReply> reply = co_await shard.volume->execute(std::move(call));
    // An earlier process has passed this attempt, or has left its rejection, whose attachment can be outdated.
    if (reply ? id && reply->is_repeat && is_rejection(reply->result)
              : may_be_superseded && reply.error().code == ErrorCode::fenced)
      continue;
    if (!reply) co_return std::unexpected(std::move(reply.error()));
    shard.epoch = command.epoch;
    if (!is_rejection(reply->result)) {
      if (id && id->is_repeat != nullptr && reply->is_repeat) *id->is_repeat = true;
      co_return Status{};
    }
    FHV_TRY_VALUE(co_return, attachment, decode<Attachment>(reply->result));
    shard.epoch = attachment.epoch;
    if (attachment.unconfirmed_loss != 0) {
      FHV_TRY_VALUE(co_return, root, co_await execute_command<DiskDescription>(*volume_, Describe{}));
      adopt_attachment(std::move(root.attachment));
      shard.known_loss = attachment.unconfirmed_loss;
    } else if (index == 0 && attachment.epoch < command.epoch) {
      // An accepted loss has returned the root to an earlier attachment.
      description_.attachment = std::move(attachment);
      is_attached_ = false;
    } else {
      adopt_attachment(std::move(attachment));
    }
  }
}

Task<Status> DiskClient::write_range(std::uint64_t offset, Bytes data, std::optional<ModificationId> id,
                                     std::optional<Precedents> precedents) {
  std::vector<Task<Status>> writes;
  std::uint64_t position = 0;
  do {
    FHV_TRY_VALUE(co_return, range, find_range(offset + position, data.size() - position));
    const Write command{.offset = range.offset,
                        .is_continued = position + range.length < data.size(),
                        .tag = get_part_tag(id, offset + position + range.length),
                        .precedents = get_part_precedents(precedents, writes.size()),
                        .previous_part = id ? id->previous_part : std::nullopt};
    writes.push_back(
        execute_modification(range.index, command, data.slice(position, range.length), get_part_id(id, writes.size())));
    position += range.length;
  } while (position < data.size());
  co_return co_await await_parts(std::move(writes));
}

// The parts run concurrently, so that they share the few probes that a connection has for one request.
Task<Status> DiskClient::zero_range(std::uint64_t offset, std::uint64_t length, std::optional<ModificationId> id,
                                    std::optional<Precedents> precedents) {
  std::vector<Task<Status>> parts;
  do {
    FHV_TRY_VALUE(co_return, range, find_range(offset, std::min(length, kMaxZeroLength)));
    const Zero command{.offset = range.offset,
                       .length = range.length,
                       .is_continued = range.length < length,
                       .tag = get_part_tag(id, offset + range.length),
                       .precedents = get_part_precedents(precedents, parts.size())};
    parts.push_back(execute_modification(range.index, command, {}, get_part_id(id, parts.size())));
    offset += range.length;
    length -= range.length;
  } while (length > 0);
  co_return co_await await_parts(std::move(parts));
}

Task<Result<std::vector<DiskRange>>> DiskClient::find_tag(std::uint64_t offset, std::uint64_t length, WriteTag tag,
                                                          std::uint64_t ignored_bits) {
  std::vector<DiskRange> executed_ranges;
  for (std::uint64_t position = 0; position < length;) {
    FHV_TRY_VALUE(co_return, range, find_range(offset + position, length - position));
    FHV_TRY(co_return, co_await open_shard(range.index));
    std::uint64_t executed_length = 0;
    Sequence sequence = 0;
    FindTag command{{tag.value + offset + position}, length - position, {}, ignored_bits};
    do {
      Result<TagSearch> search = co_await execute_command<TagSearch>(*shards_[range.index].volume, command);
      if (!search && search.error().code == ErrorCode::invalid_argument) break;
      if (!search) co_return std::unexpected(std::move(search.error()));
      executed_length = std::clamp(search->length, executed_length, range.length);
      if (search->length != 0 && (sequence == 0 || search->sequence < sequence)) sequence = search->sequence;
      command.cursor = std::move(search->cursor);
    } while (!command.cursor.empty());
    if (executed_length != 0)
      executed_ranges.push_back({offset + position, offset + position + executed_length, sequence});
    position += range.length;
  }
  co_return executed_ranges;
}

Task<Result<std::vector<Extent>>> DiskClient::map_extents(MapExtents command) {
  FHV_TRY_VALUE(co_return, range, find_range(command.offset, command.length));
  FHV_TRY(co_return, co_await open_shard(range.index));
  co_return co_await execute_command<std::vector<Extent>>(
      *shards_[range.index].volume, MapExtents{range.offset, range.length, command.max_count, get_reader_epoch()});
}

Task<Result<std::vector<snapshot::ChangedExtent>>> DiskClient::map_changes(snapshot::SnapshotInfo earlier,
                                                                           MapExtents command) {
  FHV_TRY_VALUE(co_return, range, find_range(command.offset, command.length));
  FHV_TRY(co_return, co_await open_shard(range.index));
  if (!is_complete(earlier) || (snapshot_ && earlier.cut > snapshot_->cut)) {
    co_return make_error(ErrorCode::invalid_argument, "snapshot '{}' of volume '{}' is not an earlier one",
                         earlier.name, properties_.name);
  }
  const snapshot::MapChanges request{range.index < earlier.shard_count ? earlier.cut : 0,
                                     snapshot_ ? snapshot_->cut : 0,
                                     {range.offset, range.length, command.max_count, get_reader_epoch()}};
  co_return co_await snapshot::execute_command(*shards_[range.index].volume, request);
}

void DiskClient::adopt_attachment(Attachment attachment) {
  if (attachment.epoch > description_.attachment.epoch) description_.attachment = std::move(attachment);
}

std::unexpected<Error> DiskClient::make_fenced_error() const {
  const std::string& name = volume_->get_configuration().properties.name;
  if (snapshot_) return make_error(ErrorCode::fenced, "snapshot '{}@{}' is read-only", name, snapshot_->name);
  const std::string& holder = description_.attachment.holder;
  if (std::ranges::count(description_.attachment.fenced_holders, holder_) != 0) {
    return make_error(ErrorCode::fenced,
                      "holder '{}' has lost volume '{}'; only `fhv attachment take` or `share` readmits it", holder_,
                      name);
  }
  if (holder.empty() && !holder_.empty() && description_.attachment.fenced_holders.size() >= kMaxListLength) {
    return make_error(ErrorCode::fenced,
                      "volume '{}' has fenced {} or more holders; only `fhv attachment take` admits '{}'", name,
                      kMaxListLength, holder_);
  }
  if (holder.empty() || holder == holder_) {
    return make_error(ErrorCode::fenced, "volume '{}' was restored, or its holder changed, after this client opened it",
                      name);
  }
  return make_error(ErrorCode::fenced, "volume '{}' is attached exclusively by '{}'", name, holder);
}

}  // namespace fhv::block
