#include "http/request_reader.h"

#include <boost/beast/http/basic_parser.hpp>
#include <boost/beast/http/status.hpp>

namespace fhv {
namespace {

namespace beast = boost::beast;

// Each header costs about 64 bytes beyond its text.
constexpr std::size_t kMaxHeaderCount = 1024;
constexpr std::size_t kTypicalHeaderCount = 12;
// The size of "0\r\n\r\n". Beast asserts that a repeated attempt to parse the last chunk has this much input.
constexpr std::size_t kMinLastChunkSize = 5;

}  // namespace

class RequestReader::Parser final : public beast::http::basic_parser<true> {
 public:
  explicit Parser(HttpRequest& request) : request_(request) {
    header_limit(UINT32_MAX);  // Beast applies this limit to each call, so advance_parser enforces the total.
    body_limit(UINT64_MAX);
  }

  int version = 0;
  std::string body;  // The decoded part of a chunked body, which grows up to max_body_size.
  std::size_t max_body_size = 0;

 private:
  void on_request_impl(beast::http::verb, beast::string_view method, beast::string_view target, int request_version,
                       beast::error_code&) override {
    request_.method.assign(method.data(), method.size());
    request_.target.assign(target.data(), target.size());
    request_.headers.reserve(kTypicalHeaderCount);
    version = request_version;
  }

  void on_field_impl(beast::http::field, beast::string_view name, beast::string_view value,
                     beast::error_code& error) override {
    if (is_past_header_) return;  // A trailer must not pass for a header.
    if (request_.headers.size() == kMaxHeaderCount) error = beast::http::error::header_limit;
    HttpHeader& header = request_.headers.emplace_back(std::string(name), std::string(value));
    for (char& character : header.name) character = beast::detail::ascii_tolower(character);
  }

  void on_header_impl(beast::error_code&) override { is_past_header_ = true; }

  std::size_t on_chunk_body_impl(std::uint64_t, beast::string_view data, beast::error_code&) override {
    const std::size_t count = std::min(data.size(), max_body_size - body.size());
    body.append(data.data(), count);
    return count;
  }

  // A body with a length bypasses the parser, so that it is read straight into its buffer.
  std::size_t on_body_impl(beast::string_view, beast::error_code&) override { return 0; }
  void on_response_impl(int, beast::string_view, int, beast::error_code&) override {}
  void on_body_init_impl(const boost::optional<std::uint64_t>&, beast::error_code&) override {}
  void on_chunk_header_impl(std::uint64_t, beast::string_view, beast::error_code&) override {}
  void on_finish_impl(beast::error_code&) override {}

  HttpRequest& request_;
  bool is_past_header_ = false;
};

RequestReader::RequestReader(BufferedReader& reader, std::uint32_t max_header_size)
    : reader_(reader), max_header_size_(max_header_size) {}

RequestReader::~RequestReader() = default;

Task<bool> RequestReader::wait_for_request() {
  while (true) {
    const Result<Bytes> input = co_await reader_.read_available(SIZE_MAX);
    if (!input || input->empty()) co_return false;
    // RFC 9112, section 2.2: empty lines before a request are ignored.
    if (const std::size_t start = input->view().find_first_not_of("\r\n"); start != std::string_view::npos) {
      reader_.unread(input->slice(start));
      co_return true;
    }
  }
}

Task<Result<std::size_t>> RequestReader::advance_parser(std::size_t max_size) {
  Bytes input;
  while (true) {
    const Result<Bytes> next = co_await reader_.read_available(max_size - input.size());
    if (!next) co_return std::unexpected(next.error());
    if (next->empty() && input.size() < max_size)
      co_return make_error(ErrorCode::io_error, "connection closed within a request");
    const bool is_retry = !input.empty();
    input = is_retry ? Bytes::concatenate(ByteChain{input, *next}) : *next;
    if (is_retry && parser_->is_header_done() && input.size() < std::min(kMinLastChunkSize, max_size)) continue;
    beast::error_code error;
    const std::size_t consumed_size = parser_->put(boost::asio::const_buffer(input.data(), input.size()), error);
    const bool needs_more = error == beast::http::error::need_more;
    if ((needs_more && input.size() == max_size) || error == beast::http::error::header_limit) {
      co_return make_error(ErrorCode::no_space, "the request header exceeds the limit of {} bytes or {} fields",
                           max_header_size_, kMaxHeaderCount);
    }
    if (error && !needs_more)
      co_return make_error(ErrorCode::invalid_argument, "malformed request: {}", error.message());
    if (consumed_size == 0) continue;
    reader_.unread(input.slice(consumed_size));
    co_return consumed_size;
  }
}

Task<Status> RequestReader::read_header(HttpRequest& request) {
  parser_ = std::make_unique<Parser>(request);
  for (std::size_t allowed_size = max_header_size_; !parser_->is_header_done();) {
    const Result<std::size_t> consumed_size = co_await advance_parser(allowed_size);
    if (!consumed_size) co_return std::unexpected(consumed_size.error());
    allowed_size -= *consumed_size;
  }
  // Beast lets other codings pass, and a proxy could then disagree about where the body ends.
  for (const HttpHeader& header : request.headers) {
    if (header.name != "transfer-encoding" || (is_same_token(header.value, "chunked") && parser_->chunked())) continue;
    co_return make_error(ErrorCode::unsupported, "Transfer-Encoding '{}' is not supported", header.value);
  }
  if (const auto length = parser_->content_length()) request.content_length = *length;
  unread_body_size_ = parser_->chunked() ? std::nullopt : std::optional(request.content_length.value_or(0));
  co_return Status{};
}

Task<Result<Bytes>> RequestReader::read_body(std::size_t max_length) {
  if (!unread_body_size_) return read_chunks(max_length);
  const std::size_t length = std::min(max_length, *unread_body_size_);
  *unread_body_size_ -= length;
  return reader_.read_exactly(length);
}

Task<Result<Bytes>> RequestReader::read_chunks(std::size_t max_length) {
  parser_->max_body_size = max_length;
  while (parser_->body.size() < max_length && !parser_->is_done()) {
    const Result<std::size_t> consumed_size = co_await advance_parser(max_header_size_);
    if (consumed_size) continue;
    if (consumed_size.error().code != ErrorCode::no_space) co_return std::unexpected(consumed_size.error());
    co_return make_error(ErrorCode::invalid_argument, "a chunk header or trailer exceeds {} bytes", max_header_size_);
  }
  if (parser_->is_done()) unread_body_size_ = 0;
  const auto body = std::make_shared<std::string>(std::exchange(parser_->body, {}));
  co_return Bytes(body, body->data(), body->size());
}

bool RequestReader::is_keep_alive() const { return parser_->keep_alive(); }

bool RequestReader::is_http_1_0() const { return parser_->version == 10; }

bool is_same_token(std::string_view left, std::string_view right) { return beast::iequals(left, right); }

std::string_view get_reason_phrase(int status) {
  return beast::http::obsolete_reason(beast::http::int_to_status(status));
}

}  // namespace fhv
