#include "endpoint.h"

namespace fhv::load {

Task<Status> PipelinedEndpoint::open_connection(std::string address) {
  Result<std::unique_ptr<Stream>> stream = co_await connect_stream(std::move(address));
  if (!stream) co_return std::unexpected(stream.error());
  reader_.reset();
  writer_.reset();
  failure_.reset();
  stream_ = std::move(*stream);
  reader_.emplace(*stream_);
  writer_.emplace(*stream_);
  co_return Status{};
}

Task<Result<Bytes>> PipelinedEndpoint::exchange_request(std::uint32_t request_id, ByteChain request) {
  if (failure_) co_return std::unexpected(*failure_);
  const Future<Result<Bytes>> reply = pending_[request_id];
  writer_->enqueue(std::move(request));
  co_return co_await reply;
}

Task<> PipelinedEndpoint::run_receiver() {
  while (!failure_) {
    Result<Reply> reply = co_await receive_reply();
    if (!reply) {
      failure_ = reply.error();
    } else if (const auto entry = pending_.extract(reply->request_id)) {
      entry.mapped().set_value(std::move(reply->body));
    } else if (!ignores_unawaited_replies()) {
      failure_ = make_error(ErrorCode::corrupt, "reply to unknown request {}", reply->request_id).error();
    }
  }
  for (const auto& [request_id, reply] : std::exchange(pending_, {})) reply.set_value(std::unexpected(*failure_));
}

}  // namespace fhv::load
