#include "client/block_client.h"

namespace fhv::block {
namespace {

// Bounds the index changes that one command makes between two checkpoints.
constexpr std::uint64_t kMaxZeroLength = 256 * kMiB;

template <typename Reply>
Task<Result<Reply>> execute_command(VolumeClient& volume, Command command) {
  const Result<IoReply> reply =
      co_await volume.execute({.command = encode(command), .is_mutation = std::holds_alternative<Attach>(command)});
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
      admitted_epoch_(description_.attachment.epoch) {}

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

bool DiskClient::is_writable() const {
  const Attachment& attachment = description_.attachment;
  return attachment.holder_epoch <= admitted_epoch_ && (attachment.holder.empty() || attachment.holder == holder_);
}

Task<Status> DiskClient::attach_writer(bool takes_over) {
  is_attaching_ = true;
  const auto finish_attach = [](DiskClient* disk) {
    disk->is_attaching_ = false;
    disk->attach_finished_.notify_all();
  };
  const std::unique_ptr<DiskClient, decltype(finish_attach)> guard(this);

  Result<DiskDescription> reply = co_await execute_command<DiskDescription>(*volume_, Attach{holder_, takes_over});
  if (!reply) co_return std::unexpected(std::move(reply.error()));
  adopt_attachment(std::move(reply->attachment));
  const Attachment& attachment = description_.attachment;
  // A shared writer stays fenced if an exclusive holder came and went since it opened the disk.
  if (attachment.holder == holder_ && (takes_over || !holder_.empty())) admitted_epoch_ = attachment.epoch;
  if (!is_writable()) co_return make_fenced_error();
  is_attached_ = true;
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
  for (bool is_delayed = !is_attached_;; is_delayed = true) {
    while (is_attaching_) co_await attach_finished_.wait();
    if (!is_writable()) co_return make_fenced_error();
    if (!is_attached_) {
      if (Status status = co_await attach_writer(); !status) co_return status;
    }
    if (is_delayed && is_abandoned_()) co_return make_error(ErrorCode::unknown, "the writer has disconnected");

    command.epoch = description_.attachment.epoch;
    Result<IoReply> reply =
        co_await volume_->execute({.command = encode(Command{command}), .data = data, .is_mutation = true});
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
  if (holder.empty() || holder == holder_) {
    return make_error(ErrorCode::fenced, "the holder of volume '{}' changed after it was opened", name);
  }
  return make_error(ErrorCode::fenced, "volume '{}' is attached exclusively by '{}'", name, holder);
}

}  // namespace fhv::block
