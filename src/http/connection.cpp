#include "http/connection.h"

#include <fmt/chrono.h>
#include <fmt/compile.h>
#include <sys/socket.h>

#include <span>

#include "base/log.h"
#include "http/request_reader.h"
#include "io/deadline_timer.h"
#include "io/reply_prefix.h"

namespace fhv {
namespace {

// An unread request body up to this size is skipped, and a larger one ends the connection.
constexpr std::uint64_t kMaxSkippedBodySize = 256 * kKiB;
// Closing a socket with unread input resets it, which can destroy the response before the client reads it.
constexpr Duration kLingerTimeout = 3s;
// Measuring a connection's progress takes a system call, so it starts only after this fraction of the stall timeout.
constexpr int kProgressDelayDivisor = 16;
constexpr std::string_view kPlainText = "text/plain; charset=utf-8";

std::string_view get_date_header() {
  thread_local std::time_t cached_time = 0;
  thread_local std::string header;
  if (const std::time_t now = std::time(nullptr); std::exchange(cached_time, now) != now) {
    header = fmt::format("Date: {:%a, %d %b %Y %H:%M:%S} GMT\r\n", fmt::gmtime(now));
  }
  return header;
}

void append_field_text(std::string& output, std::string_view text) {
  const std::size_t start = output.size();
  output += text;
  // Without a branch, the compiler vectorizes the loop.
  for (char& character : std::span(output).subspan(start))
    character = character == '\r' || character == '\n' || character == '\0' ? ' ' : character;
}

int get_rejection_status(ErrorCode code) {
  switch (code) {
    case ErrorCode::timeout:
      return 408;
    case ErrorCode::no_space:
      return 431;
    case ErrorCode::unsupported:
      return 501;
    default:
      return 400;
  }
}

class HttpConnection final : public HttpExchange {
 public:
  HttpConnection(Stream& socket, const TlsContext& tls_context, const HttpServerOptions& options,
                 const std::size_t& connection_count)
      : socket_(socket),
        tls_stream_(tls_context ? create_tls_server_stream(socket, tls_context) : nullptr),
        stream_(tls_stream_ ? *tls_stream_ : socket),
        options_(options),
        connection_count_(connection_count),
        request_{.peer_host = socket.get_peer_host(), .is_secure = tls_context != nullptr} {}

  Task<> serve_requests(const HttpHandler& handler) {
    start_phase(Phase::waiting, options_.header_timeout);
    if (tls_stream_ && !co_await tls_stream_->complete_handshake()) co_return;
    for (Phase idle_phase = Phase::waiting; is_reusable_; idle_phase = Phase::between_requests) {
      start_phase(idle_phase, options_.idle_timeout);
      if (!co_await request_reader_.wait_for_request()) co_return;
      if (const Status status = co_await read_header(); status) {
        co_await handler(*this);
      } else {
        std::ignore =
            co_await send_text(get_rejection_status(status.error().code), kPlainText, status.error().message + "\n");
      }
      co_await finish_response();
      if (is_reusable_ && !request_reader_.is_body_complete()) std::ignore = co_await read_body(kMaxSkippedBodySize);
    }
    if (!has_write_failed_) co_await discard_input();
  }

  const HttpRequest& get_request() const override { return request_; }
  PeerWatch* watch_peer() override { return socket_.watch_peer(); }

  bool send_probe(ProbeKind kind) override {
    if (response_.is_header_sent || has_write_failed_ || is_sending_probe_) return false;
    std::optional<Bytes> byte = prefix_.take_byte(kind);
    if (byte) probe_scope_.spawn(write_probe(*byte));
    return byte.has_value();
  }

  Task<Result<Bytes>> read_body(std::size_t max_length) override {
    if (has_read_failed_) co_return make_error(ErrorCode::io_error, "an earlier read of the request failed");
    if (std::exchange(expects_continue_, false) && !response_.is_header_sent) {
      std::ignore = co_await write_chain({Bytes::copy_from("HTTP/1.1 100 Continue\r\n\r\n")});
    }
    // These stay as they are if the read is cancelled.
    const bool was_reusable = std::exchange(is_reusable_, false);
    has_read_failed_ = true;
    start_phase(Phase::reading_body, options_.stall_timeout);
    Result<Bytes> body = co_await request_reader_.read_body(max_length);
    timer_.clear_deadline();
    if (!body) co_return get_read_error(std::move(body.error()));
    has_read_failed_ = false;
    is_reusable_ = was_reusable;
    co_return body;
  }

  void start_response(const HttpResponse& response, std::optional<std::uint64_t> content_length) override {
    if (response_.is_header_sent) return abort_response();
    const bool allows_body = response.status != 204 && response.status != 304;
    response_ = {.is_started = true, .has_body = allows_body && request_.method != "HEAD"};
    if (response_.has_body) response_.unwritten_size = content_length;
    header_.clear();
    fmt::format_to(std::back_inserter(header_), FMT_COMPILE("HTTP/1.1 {} {}\r\n"), response.status,
                   get_reason_phrase(response.status));
    header_ += get_date_header();
    for (const HttpHeader& field : response.headers) {
      append_field_text(header_, field.name);
      header_ += ": ";
      append_field_text(header_, field.value);
      header_ += "\r\n";
    }
    if (allows_body && content_length) {
      fmt::format_to(std::back_inserter(header_), FMT_COMPILE("Content-Length: {}\r\n"), *content_length);
    } else if (response_.has_body && request_reader_.is_http_1_0()) {
      is_reusable_ = false;
    } else if (response_.has_body) {
      header_ += "Transfer-Encoding: chunked\r\n";
      response_.is_chunked = true;
    }
  }

  Task<Status> write_body(ByteChain chain) override {
    FHV_CHECK(response_.is_started);
    if (!response_.has_body) chain.clear();
    const std::size_t size = get_total_size(chain);
    if (size > response_.unwritten_size.value_or(size)) {
      log_message(LogLevel::error, "the response to {} is longer than its Content-Length", request_.get_path());
      abort_response();
    } else if (response_.unwritten_size) {
      *response_.unwritten_size -= size;
    } else if (response_.is_chunked && size > 0) {
      chain.insert(chain.begin(), Bytes::copy_from(fmt::format("{:x}\r\n", size)));
      chain.push_back(Bytes::copy_from("\r\n"));
    }
    if (!std::exchange(response_.is_header_sent, true)) chain.insert(chain.begin(), finish_header());
    return write_chain(std::move(chain));
  }

  void abort_response() override {
    has_write_failed_ = true;
    is_reusable_ = false;
  }

 private:
  enum class Phase : std::uint8_t { waiting, between_requests, reading_header, reading_body, writing };

  struct ResponseState {
    bool is_started = false;
    bool has_body = false;
    bool is_chunked = false;
    bool is_header_sent = false;
    std::optional<std::uint64_t> unwritten_size;
  };

  Task<Status> read_header() {
    response_ = {};
    request_.method.clear();
    request_.headers.clear();
    request_.content_length.reset();
    start_phase(Phase::reading_header, options_.header_timeout);
    Status status = co_await request_reader_.read_header(request_);
    timer_.clear_deadline();
    is_reusable_ = status && request_reader_.is_keep_alive();
    if (!status) co_return get_read_error(std::move(status.error()));
    // Also for an empty body: botocore hangs on the connection's next put if a final status comes first.
    expects_continue_ =
        !request_reader_.is_http_1_0() && is_same_token(request_.find_header("expect").value_or(""), "100-continue");
    co_return status;
  }

  std::unexpected<Error> get_read_error(Error error) const {
    if (has_timed_out_) return make_error(ErrorCode::timeout, "the client did not send the request in time");
    return std::unexpected(std::move(error));
  }

  Bytes finish_header() {
    // A client that was not told to continue may or may not send its body, so the next request cannot be found.
    if (expects_continue_ || request_reader_.get_unread_body_size().value_or(UINT64_MAX) > kMaxSkippedBodySize) {
      is_reusable_ = false;
    }
    if (!is_reusable_) {
      header_ += "Connection: close\r\n";
    } else if (request_reader_.is_http_1_0()) {
      header_ += "Connection: keep-alive\r\n";
    }
    header_ += "\r\n";
    return Bytes::copy_from(header_);
  }

  Task<> write_probe(Bytes byte) {
    is_sending_probe_ = true;
    start_phase(Phase::writing, options_.stall_timeout);
    if (!co_await stream_.write_all({std::move(byte)})) abort_response();
    timer_.clear_deadline();
    is_sending_probe_ = false;
    probe_sent_.notify_all();
    const std::uint64_t written_size = watch_peer()->get_written_size();
    co_await sleep_for(options_.stall_timeout);
    if (watch_peer()->get_acknowledged_size() < written_size) socket_.shut_down();
  }

  Task<Status> write_chain(ByteChain chain) {
    while (is_sending_probe_) co_await probe_sent_.wait();
    if (has_write_failed_) co_return make_error(ErrorCode::io_error, "the response was aborted");
    if (prefix_.has_sent_bytes()) {
      probe_scope_.cancel();
      chain.front() = prefix_.remove_sent_bytes(std::move(chain.front()));
    }
    has_write_failed_ = true;  // It stays set if the write is cancelled.
    start_phase(Phase::writing, options_.stall_timeout);
    Status status = co_await stream_.write_all(std::move(chain));
    timer_.clear_deadline();
    has_write_failed_ = !status;
    co_return status;
  }

  Task<> finish_response() {
    if (!response_.is_started) std::ignore = co_await send_text(500, kPlainText, "the handler sent no response\n");
    if (!response_.is_header_sent) std::ignore = co_await write_body({});
    if (response_.is_chunked) std::ignore = co_await write_chain({Bytes::copy_from("0\r\n\r\n")});
    if (has_write_failed_ || response_.unwritten_size.value_or(0) > 0) abort_response();
  }

  Task<> discard_input() {
    ::shutdown(socket_.get_descriptor(), SHUT_WR);
    const Instant deadline = get_time() + kLingerTimeout;
    start_phase(Phase::waiting, kLingerTimeout);
    BufferedReader reader(socket_);
    while (get_time() < deadline && !(co_await reader.read_available(SIZE_MAX)).value_or(Bytes()).empty()) continue;
  }

  bool is_body_phase() const { return phase_ == Phase::reading_body || phase_ == Phase::writing; }

  void start_phase(Phase phase, Duration timeout) {
    phase_ = phase;
    required_transferred_size_ = 0;
    timer_.set_timeout(is_body_phase() ? timeout / kProgressDelayDivisor : timeout);
  }

  void handle_timeout() {
    if (is_body_phase() && socket_.get_transferred_size() >= required_transferred_size_) {
      required_transferred_size_ = socket_.get_transferred_size() + kMinimumProgressSize;
      return timer_.set_timeout(options_.stall_timeout);
    }
    if (phase_ == Phase::between_requests && connection_count_ <= options_.max_kept_connection_count)
      return start_phase(phase_, options_.idle_timeout);
    // After a stalled read the client still gets a response. One that keeps trickling is cut off at the next expiry.
    if (std::exchange(has_timed_out_, true) || (phase_ != Phase::reading_header && phase_ != Phase::reading_body)) {
      return socket_.shut_down();
    }
    ::shutdown(socket_.get_descriptor(), SHUT_RD);
    timer_.set_timeout(kLingerTimeout);
  }

  Stream& socket_;
  std::unique_ptr<TlsStream> tls_stream_;
  Stream& stream_;
  const HttpServerOptions& options_;
  const std::size_t& connection_count_;
  HttpRequest request_;
  BufferedReader reader_{stream_};
  RequestReader request_reader_{reader_, options_.max_header_size};
  ResponseState response_;
  std::string header_;
  bool expects_continue_ = false;
  bool is_reusable_ = true;
  bool has_read_failed_ = false;
  bool has_write_failed_ = false;
  bool has_timed_out_ = false;
  Phase phase_ = Phase::waiting;
  std::uint64_t required_transferred_size_ = 0;  // At the next timeout of a body phase.
  DeadlineTimer timer_{[this] { handle_timeout(); }};
  ReplyPrefix prefix_{"HTTP/1.1 "};
  bool is_sending_probe_ = false;
  Signal probe_sent_;
  TaskScope probe_scope_;
};

}  // namespace

Task<> serve_http_connection(Stream& socket, const TlsContext& tls_context, const HttpServerOptions& options,
                             const HttpHandler& handler, const std::size_t& connection_count) {
  HttpConnection connection(socket, tls_context, options, connection_count);
  co_await connection.serve_requests(handler);
}

}  // namespace fhv
