#include "gateway/nbd/session.h"

#include "base/log.h"

namespace fhv::nbd {

Task<> serve_connection(SessionContext& context, Stream& stream) {
  BufferedReader reader(stream);
  Result<Negotiation> negotiation = co_await run_handshake(context, stream, reader);
  Status status;
  if (!negotiation) {
    status = std::unexpected(std::move(negotiation.error()));
  } else if (negotiation->disk) {
    status = co_await run_transmission(context, stream, reader, std::move(*negotiation));
  }
  if (status) co_return;
  // Many clients close their socket without NBD_CMD_DISC.
  const LogLevel level = status.error().code == ErrorCode::io_error ? LogLevel::debug : LogLevel::info;
  log_message(level, "closing NBD connection from '{}': {}", stream.get_peer_host(), status.error().message);
}

}  // namespace fhv::nbd
