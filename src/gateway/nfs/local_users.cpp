#include "gateway/nfs/local_users.h"

#include <unistd.h>

#include "base/try.h"
#include "io/peer_user.h"

namespace fhv::file {

Status check_local_user(const Stream& stream, const std::set<std::uint64_t>& allowed_uids) {
  if (!is_peer_local(stream)) {
    FHV_TRY_VALUE(return, is_local, has_local_route(stream.get_peer_host()));
    if (!is_local) return {};
  }
  FHV_TRY_VALUE(return, uid, find_peer_user(stream));
  if (uid == 0 || uid == ::geteuid() || allowed_uids.contains(uid)) return {};
  return make_error(ErrorCode::permission_denied, "local uid {0} could act as any user; admit it with --allow-uid {0}",
                    uid);
}

}  // namespace fhv::file
