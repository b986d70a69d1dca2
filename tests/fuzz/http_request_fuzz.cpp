// Serves the input as one HTTP connection.

#include "base/log.h"
#include "fuzz/input_stream.h"
#include "http/connection.h"
#include "io/event_loop.h"

namespace fhv {
namespace {

constexpr std::size_t kReadSize = 7;

Task<> check_request(HttpExchange& exchange) {
  const HttpRequest& request = exchange.get_request();
  FHV_CHECK(!request.method.empty() && !request.target.contains('\n'));
  std::uint64_t body_size = 0;
  while (request.method != "GET") {
    const Result<Bytes> part = co_await exchange.read_body(kReadSize);
    if (!part) co_return;
    FHV_CHECK(part->size() <= kReadSize);
    body_size += part->size();
    if (part->size() == kReadSize) continue;
    FHV_CHECK(body_size == request.content_length.value_or(body_size));
    break;
  }
  exchange.start_response({200, request.headers}, std::nullopt);
  std::ignore = co_await exchange.write_body({Bytes::copy_from(request.get_query())});
}

}  // namespace
}  // namespace fhv

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static fhv::EventLoop loop;
  fhv::InputStream stream(data, size);
  const std::size_t connection_count = 1;
  loop.run(fhv::serve_http_connection(stream, nullptr, {.max_header_size = 256}, fhv::check_request, connection_count));
  return 0;
}
