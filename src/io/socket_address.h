#pragma once

#include <sys/socket.h>

#include <string>
#include <vector>

#include "base/error.h"
#include "io/task.h"

namespace fhv {

struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t length = sizeof storage;

  sockaddr* get_pointer() { return reinterpret_cast<sockaddr*>(&storage); }
  const sockaddr* get_pointer() const { return reinterpret_cast<const sockaddr*>(&storage); }
  bool is_unix() const { return storage.ss_family == AF_UNIX; }
  // True for loopback addresses and Unix sockets.
  bool is_local() const;
  // Empty for a Unix socket. An IPv4-mapped address is returned as IPv4.
  std::string format_host() const;
  // In the syntax that resolve_address accepts.
  std::string format_address() const;
};

// Checks the syntax HOST:PORT, [IPV6]:PORT or unix:PATH.
Status validate_address(const std::string& address);
// Returns at least one address. With `allows_lookup` it blocks on the host's first DNS lookup; without, a host name
// fails. The error is `unreachable` if the name server has given no answer.
Result<std::vector<SocketAddress>> resolve_address(const std::string& address, bool allows_lookup);
// The same without blocking the thread.
Task<Result<std::vector<SocketAddress>>> look_up_address(std::string address);
// Starts the lookups of the hosts of `addresses` in parallel, and blocks for at most `timeout` until each has a result.
void prefetch_addresses(std::vector<std::string> addresses, Duration timeout);

}  // namespace fhv
