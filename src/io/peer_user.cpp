#include "io/peer_user.h"

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <cstring>

#include "io/event_loop.h"
#include "io/socket_address.h"

namespace fhv {
namespace {

template <typename Body>
struct NetlinkMessage {
  nlmsghdr header;
  Body body;
};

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

  // The kernel replies before `send` returns.
  NetlinkMessage<inet_diag_msg> reply{};
  const UniqueDescriptor socket(::socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC | SOCK_NONBLOCK, NETLINK_SOCK_DIAG));
  if (!socket || ::send(socket.get(), &request, sizeof request, 0) < 0 ||
      ::recv(socket.get(), &reply, sizeof reply, 0) < 0) {
    return make_system_error(errno, "query the owner of the client's socket");
  }
  if (reply.header.nlmsg_type != SOCK_DIAG_BY_FAMILY || reply.body.idiag_state != TCP_ESTABLISHED ||
      reply.body.idiag_inode == 0) {
    return make_error(ErrorCode::not_found, "the kernel reports no owner of the client's socket");
  }
  return reply.body.idiag_uid;
}

}  // namespace fhv
