#include "gateway/nfs/portmapper.h"

#include <fmt/format.h>
#include <netinet/in.h>

#include "gateway/nfs/xdr.h"
#include "volume/file/export_rules.h"

namespace fhv::file {
namespace {

constexpr unsigned kPortmapVersion = 2, kMaxVersion = 4;
constexpr unsigned kNull = 0, kGetAddress = 3, kDump = 4, kGetVersionAddress = 9;

std::string format_words(std::initializer_list<unsigned> words) {
  std::string reply;
  append_words(reply, words);
  return reply;
}

// Returns 0 for another program. Every port of the gateway serves all three, and `rpcinfo` looks up the portmapper too.
std::uint16_t find_port(unsigned program, std::uint16_t nfs_port) {
  return program == kNfsProgram || program == kMountProgram || program == kPortmapperProgram ? nfs_port : 0;
}

// Like rpcbind, it answers for any version, so that the client learns the supported one from the program itself.
std::string get_port(std::string_view arguments, std::uint16_t nfs_port) {
  const XdrValue mapping(xdr_port_mapping, arguments);
  if (!mapping) return format_words({GARBAGE_ARGS});
  return format_words({SUCCESS, mapping->protocol == IPPROTO_TCP ? find_port(mapping->program_number, nfs_port) : 0U});
}

// A universal address is a host followed by two decimal bytes of a port. The request has the one that the client has
// contacted, which is also right behind a load balancer. Linux's own client omits it, and reads only the port.
std::string format_universal_address(const address_mapping& mapping, std::uint16_t port) {
  std::string host(view_opaque(mapping.address));
  for (int count = 0; count < 2; ++count) host = host.substr(0, host.rfind('.'));
  if (!parse_export_address(host)) host = view_opaque(mapping.network) == "tcp6" ? "::" : "0.0.0.0";
  return fmt::format("{}.{}.{}", host, port >> 8, port & 0xff);
}

std::string get_address(std::string_view arguments, bool requires_version, std::uint16_t nfs_port) {
  const XdrValue mapping(xdr_address_mapping, arguments);
  if (!mapping) return format_words({GARBAGE_ARGS});
  const std::string_view network = view_opaque(mapping->network);
  const bool is_found = find_port(mapping->program_number, nfs_port) != 0 && (network == "tcp" || network == "tcp6") &&
                        (!requires_version || mapping->program_version == kProgramVersion);
  const std::string address = is_found ? format_universal_address(*mapping, nfs_port) : "";
  std::string reply = format_words({SUCCESS});
  append_xdr(reply, xdr_name3, make_opaque<name3>(address));
  return reply;
}

}  // namespace

std::string answer_portmapper_call(unsigned version, unsigned procedure, std::string_view arguments,
                                   std::uint16_t nfs_port) {
  if (version < kPortmapVersion || version > kMaxVersion)
    return format_words({PROG_MISMATCH, kPortmapVersion, kMaxVersion});
  if (procedure == kNull) return format_words({SUCCESS});
  if (version == kPortmapVersion && procedure == kGetAddress) return get_port(arguments, nfs_port);
  if (version == kPortmapVersion && procedure == kDump) {
    return format_words({SUCCESS, 1, kNfsProgram, kProgramVersion, IPPROTO_TCP, nfs_port, 1, kMountProgram,
                         kProgramVersion, IPPROTO_TCP, nfs_port, 0});
  }
  if (procedure == kGetAddress || (version == kMaxVersion && procedure == kGetVersionAddress))
    return get_address(arguments, /*requires_version=*/procedure == kGetVersionAddress, nfs_port);
  return format_words({PROC_UNAVAIL});
}

}  // namespace fhv::file
