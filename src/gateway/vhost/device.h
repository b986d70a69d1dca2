#pragma once

#include "gateway/nbd/session.h"

namespace fhv::vhost {

// Serves the export `export_name` as a vhost-user-blk device to the front end at `stream`, a Unix socket, until that
// closes it or violates the protocol.
Task<> serve_device(nbd::SessionContext& context, Stream& stream, std::string export_name);

}  // namespace fhv::vhost
