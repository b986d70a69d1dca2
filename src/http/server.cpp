#include "http/server.h"

#include <algorithm>

#include "base/try.h"
#include "http/certificate_files.h"
#include "http/connection.h"

namespace fhv {
namespace {

class SocketHttpServer final : public HttpServer {
 public:
  SocketHttpServer(HttpServerOptions options, HttpHandler handler, CertificateFiles certificate_files,
                   std::unique_ptr<Listener> listener)
      : options_(std::move(options)),
        handler_(std::move(handler)),
        certificate_files_(std::move(certificate_files)),
        listener_(std::move(listener)) {
    scope_.spawn(accept_connections());
  }

  std::string get_address() const override { return listener_->get_address(); }
  bool is_local_only() const override { return listener_->is_local_only(); }

 private:
  Task<> accept_connections() {
    // No handler runs before start_http_server has returned.
    co_await defer_until_idle();
    while (true) {
      while (connection_count_ >= options_.max_connection_count) co_await connection_closed_.wait();
      scope_.spawn(serve_connection(co_await listener_->accept_stream()));
    }
  }

  Task<> serve_connection(std::unique_ptr<Stream> socket) {
    ++connection_count_;
    const TlsContext tls_context = certificate_files_.get_context();
    co_await serve_http_connection(*socket, tls_context, options_, handler_, connection_count_);
    --connection_count_;
    connection_closed_.notify_one();
  }

  HttpServerOptions options_;
  HttpHandler handler_;
  CertificateFiles certificate_files_;
  std::unique_ptr<Listener> listener_;
  std::size_t connection_count_ = 0;
  Signal connection_closed_;
  TaskScope scope_;
};

}  // namespace

std::optional<std::string_view> HttpRequest::find_header(std::string_view lower_case_name) const {
  const auto header = std::ranges::find(headers, lower_case_name, &HttpHeader::name);
  return header == headers.end() ? std::nullopt : std::optional<std::string_view>(header->value);
}

std::string_view HttpRequest::get_path() const { return std::string_view(target).substr(0, target.find('?')); }

std::string_view HttpRequest::get_query() const {
  return std::string_view(target).substr(std::min(get_path().size() + 1, target.size()));
}

Task<Result<Bytes>> HttpExchange::read_whole_body(std::size_t max_length) {
  if (get_request().content_length.value_or(0) <= max_length) {
    Result<Bytes> body = co_await read_body(max_length + 1);
    if (!body || body->size() <= max_length) co_return body;
  }
  co_return make_error(ErrorCode::no_space, "the request body exceeds the limit of {} bytes", max_length);
}

Task<Status> HttpExchange::send_response(const HttpResponse& response, ByteChain body) {
  start_response(response, get_total_size(body));
  return write_body(std::move(body));
}

Task<Status> HttpExchange::send_text(int status, std::string_view content_type, std::string_view text) {
  return send_response({status, {{"Content-Type", std::string(content_type)}}}, {Bytes::copy_from(text)});
}

Result<std::unique_ptr<HttpServer>> start_http_server(const HttpServerOptions& options, HttpHandler handler) {
  if (options.certificate_file.empty() != options.key_file.empty()) {
    return make_error(ErrorCode::invalid_argument, "HTTPS needs both a certificate and a key, but only '{}{}' is given",
                      options.certificate_file.string(), options.key_file.string());
  }
  CertificateFiles certificate_files(options.certificate_file, options.key_file);
  FHV_TRY(return, certificate_files.load_context());
  Result<std::unique_ptr<Listener>> listener = open_listener(options.address, options.is_shared);
  if (!listener) return std::unexpected(std::move(listener.error()));
  return std::make_unique<SocketHttpServer>(options, std::move(handler), std::move(certificate_files),
                                            std::move(*listener));
}

}  // namespace fhv
