#pragma once

#include "http/server.h"
#include "io/stream.h"
#include "rpc/tls_stream.h"

namespace fhv {

// Serves the requests on `socket` until the connection ends. A null `tls_context` selects plain HTTP.
// `connection_count` is the server's current number of connections.
Task<> serve_http_connection(Stream& socket, const TlsContext& tls_context, const HttpServerOptions& options,
                             const HttpHandler& handler, const std::size_t& connection_count);

}  // namespace fhv
