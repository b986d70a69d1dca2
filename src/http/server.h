#pragma once

// An HTTP/1.1 server on the current EventLoop. For several threads, start one per thread with `is_shared`.

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/error.h"
#include "io/task.h"

namespace fhv {

class PeerWatch;
enum class ProbeKind : std::uint8_t;

struct HttpHeader {
  std::string name;
  std::string value;
};

struct HttpRequest {
  std::string method;
  std::string target;  // As received: path and query, not decoded or normalized.
  // In received order, repeats included. Names are in lower case; values lack only the surrounding white space.
  std::vector<HttpHeader> headers;
  std::optional<std::uint64_t> content_length;  // Absent without a Content-Length header, as with a chunked body.
  std::string peer_host;
  bool is_secure = false;

  // Returns the value of the first header with `lower_case_name`.
  std::optional<std::string_view> find_header(std::string_view lower_case_name) const;
  std::string_view get_path() const;   // The target before the first '?'.
  std::string_view get_query() const;  // The target after the first '?', or empty.
};

// The server adds Date, Connection, and Content-Length or Transfer-Encoding. It replaces CR, LF and NUL in a header
// with spaces, so that users' text cannot split a response.
struct HttpResponse {
  int status = 200;
  std::vector<HttpHeader> headers;
};

// One request and its response. One operation may be in progress at a time. After an error or a cancelled operation
// the connection is closed.
class HttpExchange {
 public:
  virtual ~HttpExchange() = default;
  virtual const HttpRequest& get_request() const = 0;
  // Tells whether the client has closed the connection. Null for an exchange without a socket.
  virtual PeerWatch* watch_peer() { return nullptr; }
  // A ProbeSender, until the response's header is sent. The connection ends if a probe stays unacknowledged.
  virtual bool send_probe(ProbeKind /*kind*/) { return false; }

  // Yields the next `max_length` bytes of the body, without its transfer coding; fewer only at the end, and none after
  // it. The first call sends "100 Continue" if the client expects it. Fails with `timeout` if the client stalls,
  // `invalid_argument` for malformed chunks, and `io_error` if the connection ends first.
  virtual Task<Result<Bytes>> read_body(std::size_t max_length) = 0;
  // Fails with `no_space` if the body is longer than `max_length`.
  Task<Result<Bytes>> read_whole_body(std::size_t max_length);

  // Starts a response whose body follows through write_body; it is chunked if `content_length` is absent. The header
  // is sent with the first write, or when the handler returns, and until then another call replaces it. For HEAD,
  // 204 and 304 the body is not required, and is dropped if written.
  virtual void start_response(const HttpResponse& response, std::optional<std::uint64_t> content_length) = 0;
  // Yields once the kernel has accepted `chain`, which bounds memory.
  virtual Task<Status> write_body(ByteChain chain) = 0;
  // Closes the connection when the handler returns, without completing the response.
  virtual void abort_response() = 0;

  // Sends a complete response.
  Task<Status> send_response(const HttpResponse& response, ByteChain body = {});
  Task<Status> send_text(int status, std::string_view content_type, std::string_view text);

  // For the handler's use. It lasts as long as the connection.
  std::shared_ptr<void> connection_state;
};

// Runs to completion unless the server is destroyed. If it starts no response the server sends 500, and if it writes
// less than content_length the connection is closed. It need not read the request body.
using HttpHandler = std::function<Task<>(HttpExchange&)>;

struct HttpServerOptions {
  std::string address;     // As for open_listener.
  bool is_shared = false;  // As for open_listener.
  // PEM files. With both, the server speaks HTTPS only.
  std::filesystem::path certificate_file;
  std::filesystem::path key_file;
  std::uint32_t max_header_size = 32 * kKiB;  // The request line and all headers. More is answered with 431.
  std::size_t max_connection_count = 4096;    // Further connections wait in the kernel's accept queue.
  Duration idle_timeout = 60s;                // Between requests.
  // With at most this many connections, idle_timeout closes none that has had a request. Such a close can cross the
  // client's next request, which then fails.
  std::size_t max_kept_connection_count = 0;
  Duration header_timeout = 10s;  // For the TLS handshake, and from a request's first byte to its body.
  Duration stall_timeout = 30s;   // For each 64 KiB of a request or response body.
};

// Destroying the server closes its connections and cancels running handlers.
class HttpServer {
 public:
  virtual ~HttpServer() = default;
  // With the port that the kernel chose, if the requested port was 0.
  virtual std::string get_address() const = 0;
  // True for loopback addresses and Unix sockets.
  virtual bool is_local_only() const = 0;
};

Result<std::unique_ptr<HttpServer>> start_http_server(const HttpServerOptions& options, HttpHandler handler);

}  // namespace fhv
