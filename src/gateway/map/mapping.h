#pragma once

// The kernel stores what each device maps, as its identifier. A mapping therefore outlasts the process that serves it,
// and ends with the machine's boot.

#include <optional>

#include "gateway/map/kernel_device.h"
#include "io/descriptor.h"

namespace fhv::map {

// What a user asks to map. A machine has at most one device for each `cluster_directory`, `path` and `is_read_only`.
struct MappingRequest {
  std::string cluster_directory;  // Canonical.
  std::string path;               // NAME or NAME@SNAPSHOT.
  bool is_read_only = false;
  std::string holder;  // Empty for shared access.
};

struct Mapping {
  MappingRequest request;
  std::string export_name;       // With its id, so that the device never reaches other content.
  std::uint64_t client_id = 0;   // Identifies the device in the disk's writer records and fences.
  std::uint64_t open_epoch = 0;  // Of the first connection. A later fence applies to every reconnection.
};

struct MappedDevice {
  Mapping mapping;
  KernelDevice device;
};

std::string format_identifier(const Mapping& mapping);
// Returns the devices of `fhv map` that are connected.
std::vector<MappedDevice> list_mapped_devices();
// Ignores `request.holder`. It does not wait for a pending resize of that device.
std::optional<MappedDevice> find_mapped_device(const MappingRequest& request);

// Returns the path of the lock, the log or the request journal of a mapping, in a directory that this creates.
Result<std::string> make_runtime_path(const MappingRequest& request, std::string_view extension);
// The extensions of the locks that the server of a mapping and the process of its PendingResize hold.
inline constexpr std::string_view kServerLock = "lock", kResizeLock = "resize";
// Takes such a lock. The result has no descriptor if another process holds it.
Result<UniqueDescriptor> try_lock_mapping(const MappingRequest& request, std::string_view extension = kServerLock);
// Returns the holder of that lock, without taking it. Precondition: this process does not hold it.
Result<std::optional<pid_t>> find_server_pid(const MappingRequest& request, std::string_view extension = kServerLock);

}  // namespace fhv::map
