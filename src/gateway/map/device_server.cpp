#include "gateway/map/device_server.h"

#include <linux/sockios.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <array>

#include "base/log.h"
#include "base/try.h"
#include "gateway/nbd/export_selection.h"

namespace fhv::map {
namespace {

// It covers a restart of the server, and the reopening of a disk that has grown.
constexpr Duration kMinReconnectTimeout = 5s;
constexpr Duration kReconnectInterval = 100ms;
constexpr Duration kGrowthPollInterval = 500ms;
constexpr Duration kReplyPollInterval = 1ms;
constexpr int kSocketBufferSize = 4 * kMiB;

struct SocketPair {
  UniqueDescriptor server_end;
  UniqueDescriptor kernel_end;
};

Result<SocketPair> create_socket_pair() {
  std::array<int, 2> descriptors{};
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0, descriptors.data()) != 0)
    return make_system_error(errno, "create a socket pair");
  for (const int descriptor : descriptors)
    ::setsockopt(descriptor, SOL_SOCKET, SO_SNDBUFFORCE, &kSocketBufferSize, sizeof kSocketBufferSize);
  return SocketPair{UniqueDescriptor(descriptors[0]), UniqueDescriptor(descriptors[1])};
}

// One socket of the kernel, with its export. The kernel sends no handshake.
struct Connection {
  std::unique_ptr<Stream> stream;
  UniqueDescriptor kernel_end;
  nbd::Negotiation negotiation;
};

Task<Error> wait_for_growth(const block::DiskClient& disk) {
  while (!disk.has_grown()) co_await sleep_for(kGrowthPollInterval);
  co_return Error{ErrorCode::wrong_state, "the disk has grown"};
}

// The kernel can replace a closed socket before it has read all of it.
Task<> wait_until_replies_are_read(const Stream& stream) {
  const Instant deadline = get_time() + KernelDevice::kResendInterval;
  int unread_size = 0;
  while (::ioctl(stream.get_descriptor(), SIOCOUTQ, &unread_size) == 0 && unread_size > 0 && get_time() < deadline)
    co_await sleep_for(kReplyPollInterval);
}

class DeviceServer {
 public:
  DeviceServer(Transport& transport, DeviceServerOptions options)
      : options_(std::move(options)),
        exports_(
            nbd::apply_retry_timeout({.holder = options_.request.holder, .is_read_only = options_.request.is_read_only},
                                     options_.retry_timeout)),
        client_(create_gateway_client(transport, {.retry_timeout = options_.retry_timeout})),
        context_{exports_, *client_} {}

  Task<Status> serve_device(std::optional<MappedDevice> mapped) {
    if (mapped) {
      mapping_ = std::move(mapped->mapping);
      device_ = std::move(mapped->device);
    } else {
      mapping_ = {options_.request, options_.request.path, draw_id<block::WriterId>().value};
    }
    for (;; co_await sleep_for(kReconnectInterval)) {
      // Otherwise the requests that the previous socket left unanswered would wait without a limit.
      if (device_) std::ignore = give_closed_socket();
      Result<Connection> connection = co_await open_connection();
      if (!connection) {
        FHV_TRY(co_return, handle_open_failure(connection.error()));
        continue;
      }
      Status status = give_socket(*connection);
      if (status) {
        if (!std::exchange(has_served_, true)) options_.report_device(device_->get_path());
        status = co_await serve_connection(*connection);
      }
      const bool is_closed = status || !device_ || !device_->is_connected();
      const Future<Done> recorded = nbd::start_writer_close(context_, std::move(connection->negotiation), is_closed);
      connection->stream.reset();
      co_await recorded;
      if (is_closed) co_return device_ ? Status() : status;
      log_message(LogLevel::info, "reconnecting {}: {}", device_->get_path(), status.error().message);
    }
  }

 private:
  DeviceSettings get_settings() const {
    return {.is_read_only = exports_.is_read_only,
            .reconnect_timeout = std::max(options_.retry_timeout, kMinReconnectTimeout)};
  }

  Task<Result<Connection>> open_connection() {
    FHV_TRY_VALUE(co_return, name, nbd::parse_export_name(mapping_.export_name));
    FHV_TRY_VALUE(co_return, disk, co_await nbd::open_exported_disk(context_, name));
    FHV_TRY_VALUE(co_return, name_with_id, nbd::get_export_name(*disk));
    mapping_.export_name = nbd::format_export_name(name_with_id);
    if (!device_) mapping_.open_epoch = disk->get_open_epoch();
    disk->inherit_fences(mapping_.open_epoch);
    FHV_TRY_VALUE(co_return, sockets, create_socket_pair());
    Connection connection{adopt_socket(std::move(sockets.server_end)), std::move(sockets.kernel_end)};
    const nbd::PeerIdentity peer{.ids = {.writer = {mapping_.client_id}, .peer = {mapping_.client_id}},
                                 .descriptor = connection.stream->get_descriptor()};
    FHV_TRY(co_return, co_await nbd::select_export(context_, *connection.stream, peer, mapping_.export_name,
                                                   std::move(disk), connection.negotiation));
    if (connection.negotiation.is_read_only == exports_.is_read_only) co_return connection;
    co_await nbd::start_writer_close(context_, std::move(connection.negotiation), /*is_closed=*/!device_);
    co_return make_error(ErrorCode::no_space,
                         "disk '{}' cannot record a writer; free space, or map it with --read-only",
                         mapping_.request.path);
  }

  // Succeeds if another attempt should follow. A device outlasts every failure but the loss of its content.
  Status handle_open_failure(const Error& error) {
    if (!device_ || !device_->is_connected()) return std::unexpected(error);
    if (error.code == ErrorCode::not_found) {
      FHV_TRY(return, device_->disconnect_device());
      return make_error(error.code, "{} is now unmapped: {}", device_->get_path(), error.message);
    }
    if (!has_served_ && !is_retryable(error)) return std::unexpected(error);
    if (std::exchange(last_open_failure_, error.message) != error.message)
      log_message(LogLevel::warning, "cannot reconnect {}: {}", device_->get_path(), error.message);
    return {};
  }

  Status give_closed_socket() const {
    FHV_TRY_VALUE(return, sockets, create_socket_pair());
    sockets.server_end = UniqueDescriptor();
    return device_->replace_socket(sockets.kernel_end.get(), get_settings());
  }

  Status give_socket(Connection& connection) {
    const UniqueDescriptor socket = std::move(connection.kernel_end);
    DeviceSettings settings = get_settings();
    settings.size_bytes = connection.negotiation.disk->get_description().size_bytes;
    if (device_) return device_->replace_socket(socket.get(), settings);
    FHV_TRY_VALUE(return, device, KernelDevice::connect_device(format_identifier(mapping_), socket.get(), settings));
    device_ = std::move(device);
    return {};
  }

  // Succeeds at NBD_CMD_DISC. Any other end closes the socket, which fences the writes that are in progress (R11).
  // A growth lets them finish first, since the kernel would resend them although they may have taken effect.
  Task<Status> serve_connection(Connection& connection) {
    BufferedReader reader(*connection.stream);
    TaskScope scope;
    const Future<Error> growth = start_task(scope, wait_for_growth(*connection.negotiation.disk));
    Status status =
        co_await nbd::run_transmission(context_, *connection.stream, reader, connection.negotiation, growth);
    if (!status && growth.is_ready()) co_await wait_until_replies_are_read(*connection.stream);
    co_return status;
  }

  const DeviceServerOptions options_;
  const nbd::ExportOptions exports_;
  const std::unique_ptr<Client> client_;
  nbd::SessionContext context_;
  Mapping mapping_;
  std::optional<KernelDevice> device_;
  bool has_served_ = false;
  std::string last_open_failure_;
};

}  // namespace

Task<Status> serve_device(Transport& transport, DeviceServerOptions options, std::optional<MappedDevice> mapped) {
  DeviceServer server(transport, std::move(options));
  co_return co_await server.serve_device(std::move(mapped));
}

}  // namespace fhv::map
