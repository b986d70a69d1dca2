// NFSv3 and MOUNT (RFC 1813) over ONC RPC (RFC 5531). Each segment is one file in the root directory.

#include "endpoint.h"
#include "gateway/nbd/wire.h"

namespace fhv::load {
namespace {

// XDR has the same byte order as NBD.
using nbd::FieldReader;
using nbd::pack_fields;

constexpr std::uint32_t kNfsProgram = 100003, kMountProgram = 100005, kProgramVersion = 3;
constexpr std::uint32_t kMount = 1, kLookup = 3, kRead = 6, kWrite = 7, kCreate = 8;
constexpr std::uint32_t kCall = 0, kRpcVersion = 2, kAuthNone = 0, kAuthSys = 1, kLastFragment = 1U << 31;
constexpr std::uint32_t kFileSync = 2, kGuarded = 1, kFileMode = 0644, kUserId = 1000;
constexpr Duration kMinIdleTime = 5min;  // The gateway closes no connection sooner.
constexpr std::size_t kAttributesSize = 84, kMaxTransferSize = 512 * kKiB;

std::string pack_opaque(std::string_view bytes) {
  return pack_fields(static_cast<std::uint32_t>(bytes.size()), bytes, std::string(-bytes.size() % 4, '\0'));
}

class NfsEndpoint final : public PipelinedEndpoint {
 public:
  explicit NfsEndpoint(const VolumeSpecification& volume) : volume_(volume) {}

  Task<Status> connect_volume() override {
    if (Status status = co_await connect_gateway(); !status) co_return status;
    const Result<Bytes> reply = co_await call_procedure(kMountProgram, kMount, pack_opaque("/" + volume_.name));
    if (!reply) co_return std::unexpected(reply.error());
    root_handle_ = pack_opaque(FieldReader(reply->view()).read_string());
    co_return Status{};
  }

  Task<Status> write_segment(std::size_t segment, std::size_t offset, Bytes data, bool is_new) override {
    const Result<std::string> handle = co_await open_file(segment, is_new);
    if (!handle) co_return std::unexpected(handle.error());
    for (std::size_t position = 0; position < data.size(); position += kMaxTransferSize) {
      const auto length = static_cast<std::uint32_t>(std::min(kMaxTransferSize, data.size() - position));
      const Result<Bytes> reply = co_await call_procedure(
          kNfsProgram, kWrite, pack_fields(*handle, offset + position, length, kFileSync, length),
          data.slice(position, length));
      if (!reply) co_return std::unexpected(reply.error());
    }
    co_return Status{};
  }

  Task<Result<Bytes>> read_segment(std::size_t segment, std::size_t offset, std::size_t length) override {
    const Result<std::string> handle = co_await open_file(segment, false);
    if (!handle) co_return std::unexpected(handle.error());
    ByteChain parts;
    for (std::size_t position = 0; position < length; position += parts.back().size()) {
      const auto part_length = static_cast<std::uint32_t>(std::min(kMaxTransferSize, length - position));
      const Result<Bytes> reply =
          co_await call_procedure(kNfsProgram, kRead, pack_fields(*handle, offset + position, part_length));
      if (!reply) co_return reply;
      FieldReader fields(reply->view());
      if (fields.read_integer<std::uint32_t>() != 0) fields.take_bytes(kAttributesSize);
      fields.take_bytes(2 * sizeof(std::uint32_t));  // The count and the end-of-file flag.
      parts.push_back(Bytes::copy_from(fields.take_bytes(fields.read_integer<std::uint32_t>())));
      if (parts.back().empty()) break;
    }
    co_return Bytes::concatenate(parts);
  }

 private:
  Task<Status> connect_gateway() {
    const Status status = co_await open_connection(volume_.address);
    if (status) start_receiver();
    has_reported_close_ &= !status;
    co_return status;
  }

  // Yields the file's handle in XDR form.
  Task<Result<std::string>> open_file(std::size_t segment, bool creates) {
    if (const auto entry = handles_.find(segment); entry != handles_.end()) co_return entry->second;
    std::string arguments = root_handle_ + pack_opaque(fmt::format("file-{}", segment));
    if (creates) arguments += pack_fields(kGuarded, 1U, kFileMode, 0U, 0U, 0U, 0U, 0U);  // Sets the mode only.
    const Result<Bytes> reply = co_await call_procedure(kNfsProgram, creates ? kCreate : kLookup, std::move(arguments));
    if (!reply) co_return std::unexpected(reply.error());
    FieldReader fields(reply->view());
    if (creates) fields.read_integer<std::uint32_t>();  // The flag that a handle follows.
    co_return handles_[segment] = pack_opaque(fields.read_string());
  }

  // Yields the results that follow the status. Like Linux, it reconnects after the gateway has closed the connection.
  // Unless that was idle, one request fails first.
  Task<Result<Bytes>> call_procedure(std::uint32_t program, std::uint32_t procedure, std::string arguments,
                                     Bytes data = {}) {
    const bool was_idle = get_time() - std::exchange(last_call_time_, get_time()) >= kMinIdleTime;
    if (is_closed() && !was_idle && reconnection_.is_ready() && !std::exchange(has_reported_close_, true))
      co_return make_error(ErrorCode::unreachable, "the gateway has closed a connection that was in use");
    if (is_closed()) {
      if (reconnection_.is_ready()) reconnection_ = start_task(scope_, connect_gateway());
      const Future<Status> reconnection = reconnection_;
      co_await reconnection.wait_until(Instant::max());
      if (!reconnection.get_value()) co_return std::unexpected(reconnection.get_value().error());
    }
    const std::uint32_t request_id = allocate_request_id();
    const std::string credential = pack_opaque(pack_fields(0U, pack_opaque("load"), kUserId, kUserId, 0U));
    const std::string call = pack_fields(request_id, kCall, kRpcVersion, program, kProgramVersion, procedure, kAuthSys,
                                         credential, kAuthNone, 0U, arguments);
    const std::uint32_t record_mark = kLastFragment | static_cast<std::uint32_t>(call.size() + data.size());
    ByteChain request{Bytes::copy_from(pack_fields(record_mark, call)), std::move(data)};
    co_return co_await exchange_request(request_id, std::move(request));
  }

  bool ignores_unawaited_replies() const override { return true; }

  Task<Result<Reply>> receive_reply() override {
    constexpr std::size_t kReplyHeaderSize = 28;  // With an empty verifier, and the procedure's status.
    const Result<Bytes> record_mark = co_await reader_->read_exactly(sizeof(std::uint32_t));
    if (!record_mark) co_return std::unexpected(record_mark.error());
    const Result<Bytes> record =
        co_await reader_->read_exactly(FieldReader(record_mark->view()).read_integer<std::uint32_t>() & ~kLastFragment);
    if (!record) co_return std::unexpected(record.error());
    FieldReader fields(record->view());
    const auto request_id = fields.read_integer<std::uint32_t>();
    fields.read_integer<std::uint32_t>();  // The message type.
    const auto reply_status = fields.read_integer<std::uint32_t>();
    fields.read_integer<std::uint64_t>();  // The verifier.
    const auto accept_status = fields.read_integer<std::uint32_t>();
    const auto status = fields.read_integer<std::uint32_t>();
    if (!fields.has_failed() && (reply_status | accept_status | status) == 0) {
      co_return Reply{request_id, record->slice(kReplyHeaderSize)};
    }
    co_return Reply{request_id, make_error(ErrorCode::io_error, "RPC reply status {}, accept status {}, NFS status {}",
                                           reply_status, accept_status, status)};
  }

  const VolumeSpecification& volume_;
  std::string root_handle_;
  std::map<std::size_t, std::string> handles_;
  Instant last_call_time_ = get_time();
  bool has_reported_close_ = false;
  Future<Status> reconnection_ = Future<Status>::make_ready({});
  TaskScope scope_;
};

}  // namespace

std::unique_ptr<Endpoint> create_nfs_endpoint(const VolumeSpecification& volume) {
  return std::make_unique<NfsEndpoint>(volume);
}

}  // namespace fhv::load
