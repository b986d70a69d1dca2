#pragma once

// The process's cache of host names. A name that has been resolved once never waits for the name server again: it is
// refreshed in the background, and keeps its addresses while that fails. Thread-safe.

#include <optional>

#include "io/socket_address.h"

namespace fhv {

// At least one address, each with port 0.
using HostAddresses = Result<std::vector<SocketAddress>>;

// Fails unless `host` is an IP address.
HostAddresses parse_numeric_host(const std::string& host);
// Returns nullopt while the first lookup of `host` is in progress. Starts a lookup if one is due.
std::optional<HostAddresses> find_cached_host(const std::string& host);

}  // namespace fhv
