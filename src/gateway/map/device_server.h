#pragma once

#include <functional>

#include "gateway/map/mapping.h"
#include "rpc/transport.h"

namespace fhv::map {

struct DeviceServerOptions {
  MappingRequest request;
  Duration retry_timeout{};
  std::function<void(const std::string&)> report_device;  // Called once, with the path of the device.
};

// Fails with `fenced` if the device of `mapping` has lost its access, or its disk has been restored. Yields false if
// that is unknown, since the disk is unavailable for longer than a failover.
Task<Result<bool>> check_mapping(Transport& transport, Mapping mapping);

enum class ServerOutcome : std::uint8_t { unmapped, terminated };

// Serves `mapped`, or else a new device, until it is disconnected, or until SIGINT or SIGTERM. A signal leaves the
// device connected, and its requests waiting for the next server. Preconditions: the caller holds the mapping's lock,
// and block_termination_signals has run.
Task<Result<ServerOutcome>> serve_device(Transport& transport, DeviceServerOptions options,
                                         std::optional<MappedDevice> mapped);

}  // namespace fhv::map
