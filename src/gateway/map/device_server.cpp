#include "gateway/map/device_server.h"

#include <fcntl.h>
#include <sys/socket.h>

#include <array>

#include "base/log.h"
#include "base/try.h"
#include "gateway/map/request_server.h"
#include "io/event_loop.h"

namespace fhv::map {
namespace {

// It covers a restart of the server, and a move of the disk.
constexpr Duration kMinRetryTimeout = 5s;
constexpr Duration kReconnectInterval = 100ms;
constexpr Duration kGrowthPollInterval = 500ms;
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

class DeviceServer {
 public:
  DeviceServer(Transport& transport, DeviceServerOptions options)
      : options_(std::move(options)),
        retry_timeout_(std::max(options_.retry_timeout, kMinRetryTimeout)),
        exports_(nbd::apply_retry_timeout(
            {.holder = options_.request.holder, .is_read_only = options_.request.is_read_only}, retry_timeout_)),
        client_(create_gateway_client(transport, {.retry_timeout = retry_timeout_})),
        context_{exports_, *client_} {}

  Task<Result<ServerOutcome>> serve_until_termination(std::optional<MappedDevice> mapped) {
    TaskScope scope;
    scope.spawn(stop_at_termination());
    scope.spawn(stop_at_unmapping(std::move(mapped)));
    co_return co_await outcome_;
  }

 private:
  // A change of the device would wait for ever for the requests that the server leaves.
  Task<> stop_at_termination() {
    co_await EventLoop::get_current().wait_for_termination();
    while (!device_change_.is_ready()) co_await device_change_;
    outcome_.set_value(ServerOutcome::terminated);
  }

  Task<> stop_at_unmapping(std::optional<MappedDevice> mapped) {
    const Status status = co_await serve_device(std::move(mapped));
    outcome_.set_value(status ? Result<ServerOutcome>(ServerOutcome::unmapped) : std::unexpected(status.error()));
  }

  Task<Status> serve_device(std::optional<MappedDevice> mapped) {
    if (mapped) {
      mapping_ = std::move(mapped->mapping);
      device_ = std::move(mapped->device);
    } else {
      FHV_TRY(co_return, co_await create_mapping());
    }
    FHV_TRY_VALUE(co_return, journal_path, make_runtime_path(mapping_.request, "requests"));
    FHV_TRY_VALUE(co_return, journal, RequestJournal::open_journal(journal_path, mapping_.client_id));
    // The kernel closes a socket at once if it has not yet seen the end of the previous one.
    for (;; co_await sleep_for(kReconnectInterval)) {
      SocketPair sockets;
      FHV_TRY_VALUE(co_return, resize, PendingResize::adopt_process(mapping_.request, sockets.server_end));
      if (!resize) {
        FHV_TRY_VALUE(co_return, new_sockets, create_socket_pair());
        sockets = std::move(new_sockets);
      }
      const std::unique_ptr<Stream> stream = adopt_socket(std::move(sockets.server_end));
      nbd::DiskAccess disk(context_, *stream, get_access_options(*stream));
      Status status;
      // Netlink blocks until the resize ends, which needs replies even if the disk does not open.
      if (resize) {
        journal.resume_connection(device_->has_stable_tags());
      } else {
        if (const Status opened = co_await disk.open_export(); !opened)
          FHV_TRY(co_return, handle_open_failure(opened.error()));
        status = give_socket(std::move(sockets.kernel_end), disk, journal);
      }
      if (status) status = co_await serve_socket(*stream, disk, journal, std::move(resize));
      stream->shut_down();
      const bool is_closed = status || !device_ || !device_->is_connected();
      co_await disk.close_export(is_closed);
      if (is_closed) co_return device_ ? Status() : status;
      log_message(LogLevel::info, "reconnecting {}: {}", device_->get_path(), status.error().message);
    }
  }

  Task<Status> create_mapping() {
    FHV_TRY_VALUE(co_return, name, nbd::parse_export_name(options_.request.path));
    FHV_TRY_VALUE(co_return, disk, co_await nbd::open_exported_disk(context_, name));
    FHV_TRY_VALUE(co_return, name_with_id, nbd::get_export_name(*disk));
    mapping_ = {options_.request, nbd::format_export_name(name_with_id), draw_id<block::WriterId>().value,
                disk->get_open_epoch()};
    co_return Status();
  }

  nbd::AccessOptions get_access_options(const Stream& stream) const {
    return {.export_name = mapping_.export_name,
            .peer = {.ids = {.writer = {mapping_.client_id}, .peer = {mapping_.client_id}},
                     .descriptor = stream.get_descriptor()},
            .open_epoch = mapping_.open_epoch,
            .requires_writing = !exports_.is_read_only};
  }

  // Succeeds if the device is to be served nevertheless. It outlasts every failure but the loss of its content.
  Status handle_open_failure(const Error& error) {
    if (!device_ || !device_->is_connected()) return std::unexpected(error);
    if (error.code == ErrorCode::not_found) {
      FHV_TRY(return, device_->disconnect_device());
      return make_error(error.code, "{} is now unmapped: {}", device_->get_path(), error.message);
    }
    if (!has_served_ && !is_retryable(error)) return std::unexpected(error);
    log_message(LogLevel::warning, "cannot open the disk of {}: {}", device_->get_path(), error.message);
    return {};
  }

  // The kernel sends no handshake.
  Status give_socket(UniqueDescriptor socket, const nbd::DiskAccess& disk, RequestJournal& journal) {
    journal.start_connection(device_ && device_->has_stable_tags(), retry_timeout_);
    if (device_) return device_->replace_socket(socket.get(), retry_timeout_);
    const DeviceSettings settings{disk.get_size(), exports_.is_read_only, retry_timeout_};
    FHV_TRY_VALUE(return, device, KernelDevice::connect_device(format_identifier(mapping_), socket.get(), settings));
    device_ = std::move(device);
    return {};
  }

  Task<Status> serve_socket(Stream& stream, nbd::DiskAccess& disk, RequestJournal& journal,
                            std::optional<PendingResize> resize) {
    UniqueDescriptor output(::fcntl(stream.get_descriptor(), F_DUPFD_CLOEXEC, 0));
    if (!output) co_return make_system_error(errno, "duplicate the socket of a device");
    RequestServer server(stream, std::move(output), disk, journal, retry_timeout_);
    TaskScope scope;
    scope.spawn(configure_device(disk, server));
    const Status status = co_await server.serve_requests(std::move(resize));
    resize_end_.set_value({});
    co_return status;
  }

  Task<> configure_device(nbd::DiskAccess& disk, RequestServer& server) {
    if (outcome_.is_ready()) co_return;
    device_change_ = EventLoop::get_current().run_blocking([device = *device_] {
      if (const Status status = device.configure_queue(); !status)
        log_message(LogLevel::warning, "{}", status.error().message);
    });
    co_await device_change_;
    if (!std::exchange(has_served_, true)) options_.report_device(device_->get_path());
    for (std::uint64_t size = device_->read_size();; co_await sleep_for(kGrowthPollInterval)) {
      if (!disk.is_open() && !co_await disk.open_export()) continue;
      co_await disk.follow_growth();
      if (std::exchange(size, disk.get_size()) == disk.get_size() || outcome_.is_ready()) continue;
      device_change_ = resize_end_ = Future<Done>();
      const MappedDevice mapped{mapping_, *device_};
      co_await server.resize_device(mapped, size);
      resize_end_.set_value({});
    }
  }

  const DeviceServerOptions options_;
  const Duration retry_timeout_;
  const nbd::ExportOptions exports_;
  const std::unique_ptr<Client> client_;
  nbd::SessionContext context_;
  Mapping mapping_;
  std::optional<KernelDevice> device_;
  bool has_served_ = false;
  Future<Done> device_change_ = Future<Done>::make_ready({});
  Future<Done> resize_end_;
  Future<Result<ServerOutcome>> outcome_;
};

}  // namespace

Task<Result<bool>> check_mapping(Transport& transport, Mapping mapping) {
  const MappingRequest& request = mapping.request;
  const std::unique_ptr<Client> client = create_client(transport, {.retry_timeout = kMinRetryTimeout});
  Result<std::unique_ptr<block::DiskClient>> opened =
      co_await block::DiskClient::open_disk(*client, request.path, request.holder, kMinRetryTimeout);
  if (!opened && is_retryable(opened.error())) co_return false;
  FHV_TRY_VALUE(co_return, disk, std::move(opened));
  FHV_TRY_VALUE(co_return, name, nbd::get_export_name(*disk));
  if (nbd::format_export_name(name) != mapping.export_name)
    co_return make_error(ErrorCode::fenced, "the device of '{}' predates its deletion or restore; unmap it first",
                         request.path);
  disk->inherit_fences(mapping.open_epoch);
  if (request.is_read_only || disk->is_writable()) co_return true;
  co_return make_error(ErrorCode::fenced, "the device of '{}' is fenced; unmap it first", request.path);
}

Task<Result<ServerOutcome>> serve_device(Transport& transport, DeviceServerOptions options,
                                         std::optional<MappedDevice> mapped) {
  DeviceServer server(transport, std::move(options));
  co_return co_await server.serve_until_termination(std::move(mapped));
}

}  // namespace fhv::map
