#pragma once

// The queries of the portmapper and rpcbind protocols (RFC 1833), versions 2 to 4. The gateway answers only for its own
// programs, and nothing can register another.

#include <cstdint>
#include <string>
#include <string_view>

namespace fhv::file {

inline constexpr unsigned kPortmapperProgram = 100000, kNfsProgram = 100003, kMountProgram = 100005;
inline constexpr unsigned kProgramVersion = 3;  // Of NFS and MOUNT.

// Returns the reply from its accept status on. `nfs_port` serves NFS and MOUNT over TCP.
std::string answer_portmapper_call(unsigned version, unsigned procedure, std::string_view arguments,
                                   std::uint16_t nfs_port);

}  // namespace fhv::file
