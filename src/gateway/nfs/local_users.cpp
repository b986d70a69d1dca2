#include "gateway/nfs/local_users.h"

#include <unistd.h>

#include <algorithm>

#include "base/try.h"
#include "io/peer_user.h"
#include "volume/file/export_rules.h"

namespace fhv::file {
namespace {

Status check_socket_owner(const Stream& stream, const std::set<std::uint64_t>& allowed_uids) {
  if (!is_peer_local(stream)) {
    FHV_TRY_VALUE(return, is_local, has_local_route(stream.get_peer_host()));
    if (!is_local) return {};
  }
  FHV_TRY_VALUE(return, uid, find_peer_user(stream));
  if (uid == 0 || uid == ::geteuid() || allowed_uids.contains(uid)) return {};
  return make_error(ErrorCode::permission_denied, "local uid {0} could act as any user; admit it with --allow-uid {0}",
                    uid);
}

}  // namespace

Status check_local_user(const Stream& stream, const std::string& address, const TrustedLocalClients& trusted) {
  if (std::ranges::any_of(trusted.networks, [&](const ExportRule& rule) { return matches_address(rule, address); }))
    return {};
  Status status = check_socket_owner(stream, trusted.uids);
  if (!status && status.error().code != ErrorCode::permission_denied) {
    status.error().message += fmt::format(
        "; behind NAT or without the module tcp_diag, trust all users of that address with --allow-address {}",
        format_export_address(address));
  }
  return status;
}

}  // namespace fhv::file
