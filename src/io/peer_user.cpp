#include "io/peer_user.h"

#include <arpa/inet.h>
#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/rtnetlink.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <array>
#include <cstring>

#include "base/try.h"
#include "io/event_loop.h"
#include "io/socket_address.h"

namespace fhv {
namespace {

template <typename Body>
struct NetlinkMessage {
  nlmsghdr header;
  Body body;
};

struct RouteQuery {
  rtmsg route;
  rtattr attribute;
  std::array<char, sizeof(in6_addr)> destination;
};

// The kernel replies before `send` returns.
template <typename Reply, typename Request>
Result<NetlinkMessage<Reply>> query_kernel(int protocol, const NetlinkMessage<Request>& request,
                                           std::string_view operation) {
  NetlinkMessage<Reply> reply{};
  const UniqueDescriptor socket(::socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC | SOCK_NONBLOCK, protocol));
  if (!socket || ::send(socket.get(), &request, request.header.nlmsg_len, 0) < 0 ||
      ::recv(socket.get(), &reply, sizeof reply, 0) < 0) {
    return make_system_error(errno, operation);
  }
  return reply;
}

void copy_endpoint(SocketAddress& endpoint, __be16& port, __be32* address) {
  if (endpoint.get_pointer()->sa_family == AF_INET) {
    const auto& ipv4 = *reinterpret_cast<const sockaddr_in*>(endpoint.get_pointer());
    port = ipv4.sin_port;
    std::memcpy(address, &ipv4.sin_addr, sizeof ipv4.sin_addr);
  } else {
    const auto& ipv6 = *reinterpret_cast<const sockaddr_in6*>(endpoint.get_pointer());
    port = ipv6.sin6_port;
    std::memcpy(address, &ipv6.sin6_addr, sizeof ipv6.sin6_addr);
  }
}

}  // namespace

Result<uid_t> find_peer_user(const Stream& stream) {
  SocketAddress own, peer;
  if (::getsockname(stream.get_descriptor(), own.get_pointer(), &own.length) != 0 ||
      ::getpeername(stream.get_descriptor(), peer.get_pointer(), &peer.length) != 0) {
    return make_system_error(errno, "read the addresses of the connection");
  }
  NetlinkMessage<inet_diag_req_v2> request{};
  request.header = {.nlmsg_len = sizeof request, .nlmsg_type = SOCK_DIAG_BY_FAMILY, .nlmsg_flags = NLM_F_REQUEST};
  request.body.sdiag_family = static_cast<std::uint8_t>(peer.get_pointer()->sa_family);
  request.body.sdiag_protocol = IPPROTO_TCP;
  inet_diag_sockid& id = request.body.id;
  copy_endpoint(peer, id.idiag_sport, id.idiag_src);
  copy_endpoint(own, id.idiag_dport, id.idiag_dst);
  id.idiag_cookie[0] = id.idiag_cookie[1] = INET_DIAG_NOCOOKIE;

  if (request.body.sdiag_family == AF_INET6)
    id.idiag_if = reinterpret_cast<const sockaddr_in6*>(peer.get_pointer())->sin6_scope_id;
  FHV_TRY_VALUE(
      return, reply, query_kernel<inet_diag_msg>(NETLINK_SOCK_DIAG, request, "query the owner of the client's socket"));
  if (reply.header.nlmsg_type != SOCK_DIAG_BY_FAMILY || reply.body.idiag_state != TCP_ESTABLISHED ||
      reply.body.idiag_inode == 0) {
    return make_error(ErrorCode::not_found, "the kernel reports no owner of the client's socket");
  }
  return reply.body.idiag_uid;
}

Result<bool> has_local_route(const std::string& host) {
  NetlinkMessage<RouteQuery> request{};
  const bool is_ipv6 = host.contains(':');
  const std::size_t length = is_ipv6 ? sizeof(in6_addr) : sizeof(in_addr);
  request.header = {.nlmsg_len = static_cast<std::uint32_t>(sizeof request - sizeof(in6_addr) + length),
                    .nlmsg_type = RTM_GETROUTE,
                    .nlmsg_flags = NLM_F_REQUEST};
  request.body.route.rtm_family = is_ipv6 ? AF_INET6 : AF_INET;
  request.body.attribute = {static_cast<std::uint16_t>(RTA_LENGTH(length)), RTA_DST};
  if (::inet_pton(request.body.route.rtm_family, host.c_str(), request.body.destination.data()) != 1)
    return make_error(ErrorCode::invalid_argument, "'{}' is not an IP address", host);
  FHV_TRY_VALUE(return, reply, query_kernel<rtmsg>(NETLINK_ROUTE, request, "query the route to the client"));
  return reply.header.nlmsg_type == RTM_NEWROUTE && reply.body.rtm_type == RTN_LOCAL;
}

}  // namespace fhv
