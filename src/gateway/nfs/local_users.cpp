#include "gateway/nfs/local_users.h"

#include <ifaddrs.h>
#include <netinet/in.h>
#include <unistd.h>

#include <cstring>

#include "base/try.h"
#include "io/peer_user.h"
#include "io/socket_address.h"

namespace fhv::file {
namespace {

Result<bool> is_interface_address(const std::string& host) {
  ifaddrs* first = nullptr;
  if (::getifaddrs(&first) != 0) return make_system_error(errno, "list this machine's addresses");
  const std::unique_ptr<ifaddrs, decltype(&::freeifaddrs)> entries(first, ::freeifaddrs);
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    const int family = entry->ifa_addr == nullptr ? AF_UNSPEC : entry->ifa_addr->sa_family;
    if (family != AF_INET && family != AF_INET6) continue;
    SocketAddress address{.length =
                              family == AF_INET ? socklen_t{sizeof(sockaddr_in)} : socklen_t{sizeof(sockaddr_in6)}};
    std::memcpy(address.get_pointer(), entry->ifa_addr, address.length);
    if (address.format_host() == host) return true;
  }
  return false;
}

}  // namespace

Status check_local_user(const Stream& stream, const std::set<std::uint64_t>& allowed_uids) {
  if (!is_peer_local(stream)) {
    FHV_TRY_VALUE(return, is_local, is_interface_address(stream.get_peer_host()));
    if (!is_local) return {};
  }
  FHV_TRY_VALUE(return, uid, find_peer_user(stream));
  if (uid == 0 || uid == ::geteuid() || allowed_uids.contains(uid)) return {};
  return make_error(ErrorCode::permission_denied, "local uid {0} could act as any user; admit it with --allow-uid {0}",
                    uid);
}

}  // namespace fhv::file
