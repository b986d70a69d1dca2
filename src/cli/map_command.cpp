#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/try.h"
#include "base/visible_text.h"
#include "cli/command.h"
#include "cli/metrics_server.h"
#include "cli/output.h"
#include "cli/server_options.h"
#include "cli/service_manager.h"
#include "cli/supervisor.h"
#include "client/snapshot_client.h"
#include "gateway/map/device_server.h"
#include "gateway/nbd/export_name.h"
#include "io/event_loop.h"

namespace fhv {
namespace {

constexpr Duration kPollInterval = 20ms;
constexpr Duration kServerExitTimeout = 10s;
constexpr Duration kLastCloseTimeout = 2s;  // udev opens a device briefly after each change.
constexpr Duration kUnmapRetryInterval = 100ms;

Status check_root() {
  if (::geteuid() == 0) return {};
  return make_error(ErrorCode::permission_denied, "a kernel block device requires root, and the uid is {}",
                    ::geteuid());
}

Result<map::MappingRequest> parse_request(const Arguments& arguments) {
  const std::string path = arguments.get_text("NAME"), holder = arguments.get_text("--exclusive");
  FHV_TRY(return, validate_visible_text("NAME", path));
  if (path.contains('/')) return make_error(ErrorCode::invalid_argument, "NAME '{}' must not contain '/'", path);
  if (arguments.has_value("--exclusive")) {
    FHV_TRY(return, block::validate_holder(holder));
    FHV_TRY(return, validate_visible_text("--exclusive", holder));
  }
  FHV_TRY(return, check_cluster_directory(arguments.cluster_directory, Identity::Role::tenant));
  const std::string directory = std::filesystem::canonical(arguments.cluster_directory);
  FHV_TRY(return, validate_visible_text("--cluster", directory));
  return map::MappingRequest{directory, path, arguments.has_value("--read-only") || snapshot::is_snapshot_path(path),
                             holder};
}

// The kernel frees memory by writing to the device, so the server must not wait for that, nor be killed for memory.
// Both settings need CAP_SYS_RESOURCE, which a container can lack.
void protect_from_memory_pressure() {
  ::prctl(PR_SET_IO_FLUSHER, 1, 0, 0, 0);
  std::ofstream("/proc/self/oom_score_adj") << -1000;
}

Task<Result<map::ServerOutcome>> run_device_server(const Arguments& arguments, map::DeviceServerOptions options,
                                                   std::optional<map::MappedDevice> mapped) {
  const Result<std::unique_ptr<Transport>> transport = open_transport(arguments.cluster_directory);
  if (!transport) co_return make_failure(transport.error());
  const auto metrics = start_metrics_server(arguments);
  if (!metrics) co_return make_failure(metrics.error());
  co_return co_await map::serve_device(**transport, std::move(options), std::move(mapped));
}

Task<Result<bool>> check_existing_device(const Arguments& arguments, map::Mapping mapping) {
  const Result<std::unique_ptr<Transport>> transport = open_transport(arguments.cluster_directory);
  if (!transport) co_return make_failure(transport.error());
  co_return co_await map::check_mapping(**transport, std::move(mapping));
}

enum class MapOutcome : std::uint8_t { unmapped, served_elsewhere, terminated };

// Serves the request's device, unless another process does. With `is_restart`, it creates none.
Result<MapOutcome> serve_mapping(const Arguments& arguments, const map::MappingRequest& request, bool is_restart,
                                 const StartReporter& report_device) {
  while (true) {
    FHV_TRY_VALUE(return, lock, map::try_lock_mapping(request));
    std::optional<map::MappedDevice> mapped = map::find_mapped_device(request);
    if (!mapped && is_restart) return MapOutcome::unmapped;
    if (mapped && mapped->mapping.request.holder != request.holder) {
      if (is_restart) return MapOutcome::unmapped;
      return make_error(ErrorCode::busy, "'{}' is mapped as {} with --exclusive '{}', not '{}'; unmap it first",
                        request.path, mapped->device.get_path(), mapped->mapping.request.holder, request.holder);
    }
    if (lock) {
      protect_from_memory_pressure();
      block_termination_signals();
      const map::DeviceServerOptions options{request, arguments.get_duration("--retry-timeout"), report_device};
      EventLoop loop;
      FHV_TRY_VALUE(return, outcome, loop.run(run_device_server(arguments, options, std::move(mapped))));
      return outcome == map::ServerOutcome::unmapped ? MapOutcome::unmapped : MapOutcome::terminated;
    }
    if (mapped) {
      report_device(mapped->device.get_path());
      return MapOutcome::served_elsewhere;
    }
    std::this_thread::sleep_for(kPollInterval);  // Another process is creating or closing this mapping.
  }
}

Status run_map(const Arguments& arguments) {
  FHV_TRY_VALUE(return, request, parse_request(arguments));
  FHV_TRY(return, check_root());
  bool is_verified = true;
  const auto print_device = [&](const std::string& path) {
    print_result(arguments.is_json, {{"name", request.path}, {"device", path}, {"is_verified", is_verified}}, path);
    notify_readiness();
  };
  if (arguments.has_value("--foreground")) {
    FHV_TRY_VALUE(return, outcome, serve_mapping(arguments, request, /*is_restart=*/false, print_device));
    if (outcome != MapOutcome::served_elsewhere) return {};
    return make_error(ErrorCode::busy, "another process serves the device of '{}'", request.path);
  }
  FHV_TRY_VALUE(return, log_path, map::make_runtime_path(request, "log"));
  const Service service = [&](bool is_restart, const StartReporter& report_device) -> Status {
    FHV_TRY_VALUE(return, outcome, serve_mapping(arguments, request, is_restart, report_device));
    if (outcome != MapOutcome::terminated) return {};
    return make_error(ErrorCode::unknown, "the server of '{}' has received a termination signal", request.path);
  };
  const std::optional<map::MappedDevice> existing = map::find_mapped_device(request);
  FHV_TRY_VALUE(return, path, run_supervised(log_path, service));
  // A device that is refused keeps its server, which `fhv unmap` needs.
  if (const std::optional<map::MappedDevice> mapped = map::find_mapped_device(request);
      existing && mapped && mapped->mapping.client_id == existing->mapping.client_id) {
    FHV_TRY_VALUE(return, is_available, EventLoop().run(check_existing_device(arguments, mapped->mapping)));
    is_verified = is_available;
  }
  print_device(path);
  return {};
}

Result<map::MappedDevice> select_device(const std::string& text) {
  std::error_code ignored_error;
  const std::string device_path = text.contains('/') ? std::filesystem::canonical(text, ignored_error) : "";
  std::vector<map::MappedDevice> devices = map::list_mapped_devices();
  std::erase_if(devices, [&](const map::MappedDevice& mapped) {
    return mapped.device.get_path() != device_path && mapped.mapping.request.path != text;
  });
  if (devices.size() == 1) return std::move(devices[0]);
  if (devices.empty())
    return make_error(ErrorCode::not_found, "'{}' is neither a device of `fhv map` nor mapped", text);
  return make_error(ErrorCode::invalid_argument, "'{}' is mapped as both {} and {}; name the device", text,
                    devices[0].device.get_path(), devices[1].device.get_path());
}

// Returns false if the device is mounted or open.
Result<bool> close_with_disconnect_flag(const map::KernelDevice& device) {
  UniqueDescriptor file(::open(device.get_path().c_str(), O_RDONLY | O_EXCL | O_CLOEXEC));
  if (!file && errno == EBUSY) return false;
  if (!file) return make_system_error(errno, "open " + device.get_path());
  Status status = device.set_disconnect_on_close(true);
  file = UniqueDescriptor();
  if (status) status = device.set_disconnect_on_close(false);
  if (status || status.error().code == ErrorCode::not_found) return !status;
  return std::unexpected(std::move(status.error()));
}

// Writes the page cache back, and returns false if the device is mounted or open.
Result<bool> try_disconnect_device(const map::KernelDevice& device) {
  constexpr int kDisconnected = 0, kBusy = 1, kFailed = 2;
  const std::string path = device.get_path();
  {
    const UniqueDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (!file) return make_system_error(errno, "open " + path);
    if (::fsync(file.get()) != 0) return make_system_error(errno, "write back the cached data of " + path);
  }
  // If a process ended with the flag set, another one's close would disconnect the device. So a child sets it, which no
  // signal to this process or its group reaches.
  std::signal(SIGCHLD, SIG_DFL);  // If the caller ignores it, waitpid reports no exit status.
  const pid_t pid = ::fork();
  if (pid == 0) {
    sigset_t all_signals;
    ::sigfillset(&all_signals);
    ::pthread_sigmask(SIG_SETMASK, &all_signals, nullptr);
    ::setsid();
    const Result<bool> is_disconnected = close_with_disconnect_flag(device);
    if (!is_disconnected) fmt::print(stderr, "fhv: {}\n", is_disconnected.error().message);
    std::_Exit(!is_disconnected ? kFailed : *is_disconnected ? kDisconnected : kBusy);
  }
  int wait_status = 0;
  if (pid < 0 || TEMP_FAILURE_RETRY(::waitpid(pid, &wait_status, 0)) < 0)
    return make_system_error(errno, "run a process that disconnects " + path);
  if (WIFEXITED(wait_status) && WEXITSTATUS(wait_status) != kFailed) return WEXITSTATUS(wait_status) == kDisconnected;
  return make_error(ErrorCode::io_error, "the process that disconnects {} has the wait status {:#x}", path,
                    wait_status);
}

Status disconnect_unused_device(const map::MappedDevice& mapped) {
  const std::string path = mapped.device.get_path();
  FHV_TRY_VALUE(return, server_pid, map::find_server_pid(mapped.mapping.request));
  if (!server_pid) {
    return make_error(ErrorCode::wrong_state, "no process serves {}; run `fhv map {}` first, or pass --force", path,
                      mapped.mapping.request.path);
  }
  for (Duration elapsed{}; elapsed < kLastCloseTimeout; elapsed += kUnmapRetryInterval) {
    FHV_TRY_VALUE(return, is_disconnected, try_disconnect_device(mapped.device));
    if (is_disconnected) return {};
    std::this_thread::sleep_for(kUnmapRetryInterval);
  }
  return make_error(ErrorCode::busy, "{} is mounted or open; release it, or pass --force", path);
}

Status run_unmap(const Arguments& arguments) {
  FHV_TRY(return, check_root());
  FHV_TRY_VALUE(return, mapped, select_device(arguments.get_text("DEVICE")));
  FHV_TRY(return,
                arguments.has_value("--force") ? mapped.device.disconnect_device() : disconnect_unused_device(mapped));
  // The server exits once it has removed its writer record, which would refuse a following deletion or restore.
  for (Duration elapsed{}; elapsed < kServerExitTimeout; elapsed += kPollInterval) {
    FHV_TRY_VALUE(return, server_pid, map::find_server_pid(mapped.mapping.request));
    if (!server_pid) break;
    std::this_thread::sleep_for(kPollInterval);
  }
  const std::string &name = mapped.mapping.request.path, path = mapped.device.get_path();
  print_result(arguments.is_json, {{"name", name}, {"device", path}}, fmt::format("Unmapped {} from {}", name, path));
  return {};
}

Status list_devices(const Arguments& arguments) {
  FHV_TRY(return, check_root());
  Json documents = Json::array();
  std::vector<TableRow> rows;
  for (const auto& [mapping, device] : map::list_mapped_devices()) {
    const map::MappingRequest& request = mapping.request;
    FHV_TRY_VALUE(return, server_pid, map::find_server_pid(request));
    documents.push_back({{"device", device.get_path()},
                         {"name", request.path},
                         {"is_read_only", request.is_read_only},
                         {"holder", request.holder.empty() ? Json() : Json(request.holder)},
                         {"server_pid", server_pid ? Json(*server_pid) : Json()},
                         {"cluster", request.cluster_directory}});
    rows.push_back({device.get_path(), request.path, request.is_read_only ? "ro" : "rw", request.holder,
                    server_pid ? std::to_string(*server_pid) : "none", request.cluster_directory});
  }
  if (arguments.is_json) {
    print_json({{"devices", std::move(documents)}});
  } else {
    print_table({"DEVICE", "NAME", "MODE", "HOLDER", "SERVER PID", "CLUSTER"}, rows);
  }
  return {};
}

const CommandRegistration kDeviceList({.name = "device list",
                                       .summary = "List the block devices of 'fhv map' on this machine",
                                       .run = list_devices,
                                       .needs_cluster = false});

const CommandRegistration kMap({
    .name = "map",
    .summary = "Make a disk a kernel block device, and print its path",
    .parameters =
        {{.name = "NAME", .help = "The disk, or NAME@SNAPSHOT to map a snapshot read-only", .is_required = true},
         make_retry_parameter("failing them with EIO"),
         {.name = "--exclusive", .help = "Attach the disk exclusively under this holder name, such as the host name"},
         {.name = "--read-only", .help = "Create a read-only device", .type = ValueType::flag},
         {.name = "--foreground",
          .help = "Serve the device from this process, for a service manager that restarts it",
          .type = ValueType::flag},
         kMetricsListenParameter,
         kMetricsAllowParameter},
    .run = run_map,
});

const CommandRegistration kUnmap({
    .name = "unmap",
    .summary = "Write back and remove a block device of 'fhv map'",
    .parameters = {{.name = "DEVICE", .help = "The device's path, or the name that was mapped", .is_required = true},
                   {.name = "--force",
                    .help = "Also if it is in use or unavailable; this discards its cached writes",
                    .type = ValueType::flag}},
    .run = run_unmap,
    .needs_cluster = false,
});

}  // namespace
}  // namespace fhv
