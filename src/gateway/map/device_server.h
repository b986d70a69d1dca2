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

// Serves `mapped`, or else a new device, and succeeds once it has been disconnected. Cancelling this leaves the device
// connected, and its requests waiting for the next server. Precondition: the caller holds the mapping's lock.
Task<Status> serve_device(Transport& transport, DeviceServerOptions options, std::optional<MappedDevice> mapped);

}  // namespace fhv::map
