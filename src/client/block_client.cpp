#include "client/block_client.h"

#include "base/try.h"

namespace fhv::block {
namespace {

// Bounds the index changes that one command makes between two checkpoints.
constexpr std::uint64_t kMaxZeroLength = 256 * kMiB;

template <typename Reply>
Task<Result<Reply>> execute_command(VolumeClient& volume, Command command, bool is_mutation = false) {
  const Result<IoReply> reply = co_await volume.execute({.command = encode(command), .is_mutation = is_mutation});
  if (!reply) co_return std::unexpected(reply.error());
  co_return decode<Reply>(reply->result);
}

Task<Result<DiskDescription>> describe_disk(VolumeClient& volume, Duration attach_timeout) {
  // A slow owner's answer to a command is awaited, whereas the timeout is for one that refuses.
  if (volume.get_configuration().properties.kind == VolumeKind::block) {
    const Instant deadline = get_time() + attach_timeout;
    Result<DiskDescription> description = co_await execute_command<DiskDescription>(volume, Describe{});
    if (description || !is_retryable(description.error()) || get_time() >= deadline) co_return description;
    attach_timeout = deadline - get_time();
  }
  // The kind is checked after the owner has confirmed that the cached volume still exists.
  if (Status status = co_await volume.wait_until_attached(attach_timeout); !status) {
    co_return std::unexpected(std::move(status.error()));
  }
  const VolumeProperties& properties = volume.get_configuration().properties;
  if (properties.kind != VolumeKind::block) {
    co_return make_error(ErrorCode::invalid_argument, "volume '{}' has kind {}, not block", properties.name,
                         get_kind_name(properties.kind));
  }
  co_return co_await execute_command<DiskDescription>(volume, Describe{});
}

}  // namespace

DiskClient::DiskClient(std::shared_ptr<VolumeClient> volume, std::string holder, DiskDescription description)
    : volume_(std::move(volume)),
      holder_(std::move(holder)),
      description_(std::move(description)),
      open_epoch_(description_.attachment.epoch) {}

Task<Result<std::unique_ptr<DiskClient>>> DiskClient::open_disk(Client& client, std::string name, std::string holder,
                                                                Duration attach_timeout) {
  const Instant deadline = get_time() + attach_timeout;
  while (true) {
    Result<std::shared_ptr<VolumeClient>> volume = co_await client.open_volume(name);
    if (!volume) co_return std::unexpected(std::move(volume.error()));
    // Locating a volume in a large fleet can use up the timeout, and the owner must still be asked once.
    Result<DiskDescription> description =
        co_await describe_disk(**volume, std::max(deadline - get_time(), attach_timeout / 2));
    if (description) {
      co_return std::unique_ptr<DiskClient>(new DiskClient(*volume, std::move(holder), std::move(*description)));
    }
    // Either the cached volume was deleted and the name may have a new one, or a handoff began just now.
    const bool is_transient = description.error().code == ErrorCode::not_found || is_retryable(description.error());
    if (!is_transient || get_time() >= deadline) co_return std::unexpected(std::move(description.error()));
  }
}

Task<Result<std::unique_ptr<DiskClient>>> DiskClient::open_disk(std::shared_ptr<VolumeClient> volume,
                                                                std::string holder) {
  FHV_TRY_VALUE(co_return, description, co_await execute_command<DiskDescription>(*volume, Describe{}));
  co_return std::unique_ptr<DiskClient>(new DiskClient(std::move(volume), std::move(holder), std::move(description)));
}

void DiskClient::bind_connection(CallerConnection& connection, ProcessId process) {
  process_ = process;
  connection_ = &connection;
  volume_->record_base(connection);
  open_hold_ = volume_->hold_open();
}

Task<Status> DiskClient::attach_writer() {
  is_attaching_ = true;
  const auto finish_attach = [](DiskClient* disk) {
    disk->is_attaching_ = false;
    disk->attach_finished_.notify_all();
  };
  const std::unique_ptr<DiskClient, decltype(finish_attach)> guard(this);

  FHV_TRY(co_return, co_await change_attachment(Attach{holder_, false, open_epoch_, process_}));
  // Such an owner does not record which connections precede a claim, so exclusive ones attach when they open.
  if (!description_.tracks_admission && !holder_.empty()) open_epoch_ = description_.attachment.epoch;
  if (!is_writable()) co_return make_fenced_error();
  is_attached_ = true;
  co_return Status{};
}

Task<Status> DiskClient::take_volume() { return change_attachment(Attach{holder_, true}); }

Task<Status> DiskClient::share_volume() {
  if (!description_.tracks_admission) {
    co_return make_error(ErrorCode::unsupported, "a second holder needs release 0.3 on the owner of volume '{}'",
                         volume_->get_configuration().properties.name);
  }
  co_return co_await change_attachment(Share{holder_});
}

Task<Status> DiskClient::change_attachment(Command command) {
  FHV_TRY_VALUE(co_return, reply, co_await execute_command<DiskDescription>(*volume_, command, /*is_mutation=*/true));
  description_.tracks_admission = reply.tracks_admission;
  adopt_attachment(std::move(reply.attachment));
  co_return Status{};
}

Task<Result<Bytes>> DiskClient::read_range(std::uint64_t offset, std::uint64_t length) {
  Result<IoReply> reply = co_await volume_->execute({.command = encode(Command{Read{offset, length}})});
  if (!reply) co_return std::unexpected(std::move(reply.error()));
  if (get_total_size(reply->data) != length) {
    co_return make_error(ErrorCode::corrupt, "a read of {} bytes returned {}", length, get_total_size(reply->data));
  }
  co_return Bytes::concatenate(reply->data);
}

template <typename Modification>
Task<Status> DiskClient::execute_modification(Modification command, Bytes data) {
  while (true) {
    while (is_attaching_) co_await attach_finished_.wait();
    if (!is_writable()) co_return make_fenced_error();
    if (!is_attached_) {
      if (Status status = co_await attach_writer(); !status) co_return status;
    }

    command.epoch = description_.attachment.epoch;
    Result<IoReply> reply = co_await volume_->execute(
        {.command = encode(Command{command}), .data = data, .is_mutation = true, .connection = connection_});
    if (!reply) co_return std::unexpected(std::move(reply.error()));
    if (reply->result.empty()) co_return Status{};
    Result<Attachment> attachment = decode<Attachment>(reply->result);
    if (!attachment) co_return std::unexpected(std::move(attachment.error()));
    adopt_attachment(std::move(*attachment));
  }
}

Task<Status> DiskClient::write_range(std::uint64_t offset, Bytes data) {
  return execute_modification(Write{.offset = offset}, std::move(data));
}

Task<Status> DiskClient::zero_range(std::uint64_t offset, std::uint64_t length) {
  Status status;
  do {
    const std::uint64_t part_length = std::min(length, kMaxZeroLength);
    status = co_await execute_modification(Zero{.offset = offset, .length = part_length}, {});
    offset += part_length;
    length -= part_length;
  } while (status && length > 0);
  co_return status;
}

Task<Result<std::vector<Extent>>> DiskClient::map_extents(MapExtents command) {
  return execute_command<std::vector<Extent>>(*volume_, command);
}

void DiskClient::adopt_attachment(Attachment attachment) {
  if (attachment.epoch > description_.attachment.epoch) description_.attachment = std::move(attachment);
}

std::unexpected<Error> DiskClient::make_fenced_error() const {
  const std::string& name = volume_->get_configuration().properties.name;
  const std::string& holder = description_.attachment.holder;
  if (std::ranges::count(description_.attachment.fenced_holders, holder_) != 0) {
    return make_error(ErrorCode::fenced,
                      "holder '{}' has lost volume '{}'; only `fhv attachment take` or `share` readmits it", holder_,
                      name);
  }
  if (holder.empty() || holder == holder_) {
    return make_error(ErrorCode::fenced, "the holder of volume '{}' changed after this client opened it", name);
  }
  return make_error(ErrorCode::fenced, "volume '{}' is attached exclusively by '{}'", name, holder);
}

}  // namespace fhv::block
