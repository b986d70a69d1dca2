#include "gateway/map/mapping.h"

#define XXH_INLINE_ALL
#include <fcntl.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <nlohmann/json.hpp>

#include "base/json_input.h"
#include "base/try.h"

namespace fhv::map {

// The identifier is shown in /sys/block/nbdN/backend, and a later release must still read it.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MappingRequest, cluster_directory, path, is_read_only, holder)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Mapping, request, export_name, client_id, open_epoch)

namespace {

constexpr std::string_view kIdentifierPrefix = "fhv ";
constexpr const char* kRuntimeDirectory = "/run/fhv-map";

std::optional<Mapping> parse_identifier(std::string_view identifier) {
  if (!identifier.starts_with(kIdentifierPrefix)) return std::nullopt;
  try {
    identifier.remove_prefix(kIdentifierPrefix.size());
    return parse_json_object<nlohmann::json>("", identifier).value_or(nullptr).get<Mapping>();
  } catch (const nlohmann::json::exception&) {
    return std::nullopt;  // The device belongs to another program.
  }
}

std::string format_key(const MappingRequest& request) {
  const std::uint64_t cluster_hash = XXH3_64bits(request.cluster_directory.data(), request.cluster_directory.size());
  const std::uint64_t hash = XXH3_64bits_withSeed(request.path.data(), request.path.size(), cluster_hash);
  return fmt::format("{:.128}.{:016x}.{}", request.path, hash, request.is_read_only ? "ro" : "rw");
}

Result<UniqueDescriptor> open_lock_file(const MappingRequest& request, std::string_view extension) {
  FHV_TRY_VALUE(return, path, make_runtime_path(request, extension));
  UniqueDescriptor file(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (!file) return make_system_error(errno, "open " + path);
  return file;
}

}  // namespace

std::string format_identifier(const Mapping& mapping) {
  return std::string(kIdentifierPrefix) + nlohmann::json(mapping).dump();
}

std::vector<MappedDevice> list_mapped_devices() {
  std::vector<MappedDevice> devices;
  for (KernelDevice& device : KernelDevice::list_devices()) {
    std::optional<Mapping> mapping = parse_identifier(device.get_identifier());
    if (mapping && device.is_connected()) devices.push_back({std::move(*mapping), std::move(device)});
  }
  return devices;
}

std::optional<MappedDevice> find_mapped_device(const MappingRequest& request) {
  for (KernelDevice& device : KernelDevice::list_devices()) {
    std::optional<Mapping> mapping = parse_identifier(device.get_identifier());
    if (!mapping || format_key(mapping->request) != format_key(request)) continue;
    // Netlink blocks until the resize has a server.
    if (find_server_pid(request, kResizeLock).value_or(std::nullopt) || device.is_connected())
      return MappedDevice{std::move(*mapping), std::move(device)};
  }
  return std::nullopt;
}

Result<std::string> make_runtime_path(const MappingRequest& request, std::string_view extension) {
  if (::mkdir(kRuntimeDirectory, 0700) != 0 && errno != EEXIST)
    return make_system_error(errno, fmt::format("create {}", kRuntimeDirectory));
  return fmt::format("{}/{}.{}", kRuntimeDirectory, format_key(request), extension);
}

Result<UniqueDescriptor> try_lock_mapping(const MappingRequest& request, std::string_view extension) {
  FHV_TRY_VALUE(return, file, open_lock_file(request, extension));
  const struct flock range = {.l_type = F_WRLCK};
  if (::fcntl(file.get(), F_SETLK, &range) == 0) return std::move(file);
  if (errno == EAGAIN || errno == EACCES) return UniqueDescriptor();
  return make_system_error(errno, "lock the mapping of " + request.path);
}

Result<std::optional<pid_t>> find_server_pid(const MappingRequest& request, std::string_view extension) {
  FHV_TRY_VALUE(return, file, open_lock_file(request, extension));
  struct flock range = {.l_type = F_WRLCK};
  if (::fcntl(file.get(), F_GETLK, &range) != 0) return make_system_error(errno, "test the lock of " + request.path);
  return range.l_type == F_UNLCK ? std::nullopt : std::optional(range.l_pid);
}

}  // namespace fhv::map
