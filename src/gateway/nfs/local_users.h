#pragma once

#include <set>
#include <vector>

#include "io/stream.h"
#include "volume/file/commands.h"

namespace fhv::file {

struct TrustedLocalClients {
  std::set<std::uint64_t> uids;
  std::vector<ExportRule> networks;  // Addresses of the gateway's machine from which any user may connect.
};

// A client states its own uid. On the gateway's machine, it must therefore be root, the gateway's user, who can read
// the credential anyway, or in `trusted`. Succeeds for a client on another machine. `address` is the client's, in the
// form of ExportRule::address.
Status check_local_user(const Stream& stream, const std::string& address, const TrustedLocalClients& trusted);

}  // namespace fhv::file
