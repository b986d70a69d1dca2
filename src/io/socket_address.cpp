#include "io/socket_address.h"

#include <arpa/inet.h>
#include <sys/un.h>

#include <array>
#include <charconv>
#include <thread>

#include "io/host_cache.h"

namespace fhv {
namespace {

constexpr std::string_view kUnixPrefix = "unix:";
constexpr Duration kLookupPollInterval = 2ms;
constexpr std::size_t kMaxPathLength = sizeof(sockaddr_un::sun_path) - 1;

struct HostAndPort {
  std::string host;
  std::uint16_t port = 0;
};

Result<HostAndPort> split_address(const std::string& address) {
  const std::size_t colon = address.rfind(':');
  HostAndPort parts{address.substr(0, colon)};
  const std::string port = colon == std::string::npos ? "" : address.substr(colon + 1);
  const bool has_brackets = parts.host.starts_with('[') && parts.host.ends_with(']');
  if (has_brackets) parts.host = parts.host.substr(1, parts.host.size() - 2);
  const char* port_end = port.data() + port.size();
  const auto [parsed_end, error] = std::from_chars(port.data(), port_end, parts.port);
  if (parts.host.empty() || parts.host.find_first_of(has_brackets ? " /" : " /:") != std::string::npos ||
      error != std::errc{} || parsed_end != port_end) {
    return make_error(ErrorCode::invalid_argument,
                      "address '{}' is not HOST:PORT, [IPV6]:PORT or unix:PATH, with a port of at most 65535", address);
  }
  return parts;
}

SocketAddress make_unix_address(std::string_view path) {
  SocketAddress address;
  auto& unix_address = reinterpret_cast<sockaddr_un&>(address.storage);
  unix_address.sun_family = AF_UNIX;
  path.copy(unix_address.sun_path, kMaxPathLength);
  address.length = sizeof unix_address;
  return address;
}

// Returns nullopt while the first lookup of the host is in progress.
std::optional<HostAddresses> poll_address(const std::string& address, bool allows_lookup) {
  if (Status status = validate_address(address); !status) return std::unexpected(std::move(status.error()));
  if (address.starts_with(kUnixPrefix)) return std::vector{make_unix_address(address.substr(kUnixPrefix.size()))};
  const HostAndPort parts = *split_address(address);
  std::optional<HostAddresses> resolved = parse_numeric_host(parts.host);
  if (!*resolved && allows_lookup) resolved = find_cached_host(parts.host);
  if (!resolved || !*resolved) return resolved;
  // The port has the same offset in IPv6.
  for (SocketAddress& element : **resolved)
    reinterpret_cast<sockaddr_in&>(element.storage).sin_port = htons(parts.port);
  return resolved;
}

}  // namespace

bool SocketAddress::is_local() const {
  const std::string host = format_host();
  return is_unix() || host.starts_with("127.") || host == "::1";
}

std::string SocketAddress::format_host() const {
  std::array<char, INET6_ADDRSTRLEN> text{};
  const in6_addr& ipv6 = reinterpret_cast<const sockaddr_in6&>(storage).sin6_addr;
  if (storage.ss_family == AF_INET) {
    ::inet_ntop(AF_INET, &reinterpret_cast<const sockaddr_in&>(storage).sin_addr, text.data(), text.size());
  } else if (storage.ss_family == AF_INET6 && IN6_IS_ADDR_V4MAPPED(&ipv6)) {
    ::inet_ntop(AF_INET, &ipv6.s6_addr32[3], text.data(), text.size());
  } else if (storage.ss_family == AF_INET6) {
    ::inet_ntop(AF_INET6, &ipv6, text.data(), text.size());
  }
  return text.data();
}

std::string SocketAddress::format_address() const {
  if (is_unix()) return std::string(kUnixPrefix) + reinterpret_cast<const sockaddr_un&>(storage).sun_path;
  const std::string host = format_host();
  const std::uint16_t port = ntohs(reinterpret_cast<const sockaddr_in&>(storage).sin_port);  // Same offset in IPv6.
  return host.contains(':') ? fmt::format("[{}]:{}", host, port) : fmt::format("{}:{}", host, port);
}

Status validate_address(const std::string& address) {
  if (!address.starts_with(kUnixPrefix)) {
    if (auto parts = split_address(address); !parts) return std::unexpected(std::move(parts.error()));
  } else if (address == kUnixPrefix || address.size() - kUnixPrefix.size() > kMaxPathLength) {
    return make_error(ErrorCode::invalid_argument, "the path in address '{}' must have 1 to {} bytes", address,
                      kMaxPathLength);
  }
  return {};
}

Result<std::vector<SocketAddress>> resolve_address(const std::string& address, bool allows_lookup) {
  while (true) {
    if (std::optional<HostAddresses> resolved = poll_address(address, allows_lookup)) return std::move(*resolved);
    std::this_thread::sleep_for(kLookupPollInterval);
  }
}

Task<Result<std::vector<SocketAddress>>> look_up_address(std::string address) {
  while (true) {
    if (std::optional<HostAddresses> resolved = poll_address(address, true)) co_return std::move(*resolved);
    co_await sleep_for(kLookupPollInterval);
  }
}

void prefetch_addresses(std::vector<std::string> addresses, Duration timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (true) {
    std::erase_if(addresses, [](const std::string& address) { return poll_address(address, true).has_value(); });
    if (addresses.empty() || std::chrono::steady_clock::now() >= deadline) return;
    std::this_thread::sleep_for(kLookupPollInterval);
  }
}

}  // namespace fhv
