// S3 with Signature Version 4 and unsigned payloads. Each segment is one object.

#include <fmt/chrono.h>
#include <fmt/ranges.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>

#include "endpoint.h"

namespace fhv::load {
namespace {

namespace http = boost::beast::http;
using Digest = std::array<unsigned char, SHA256_DIGEST_LENGTH>;

constexpr Duration kMaxIdleDuration = 30s;  // Below the gateway's idle timeout.

template <typename Key>
Digest compute_hmac(const Key& key, std::string_view message) {
  Digest digest{};
  HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), reinterpret_cast<const unsigned char*>(message.data()),
       message.size(), digest.data(), nullptr);
  return digest;
}

std::string format_header(const VolumeSpecification& volume, std::string_view method, std::size_t segment,
                          std::size_t content_length) {
  constexpr std::string_view kSignedHeaders = "host;x-amz-content-sha256;x-amz-date";
  const std::string path = fmt::format("/{}/object-{}", volume.name, segment);
  const std::string time = fmt::format("{:%Y%m%dT%H%M%SZ}", fmt::gmtime(std::time(nullptr)));
  const std::string date = time.substr(0, time.find('T'));
  const std::string scope = date + "/us-east-1/s3/aws4_request";
  const std::string canonical_request =
      fmt::format("{}\n{}\n\nhost:{}\nx-amz-content-sha256:UNSIGNED-PAYLOAD\nx-amz-date:{}\n\n{}\nUNSIGNED-PAYLOAD",
                  method, path, volume.address, time, kSignedHeaders);
  Digest request_digest{};
  SHA256(reinterpret_cast<const unsigned char*>(canonical_request.data()), canonical_request.size(),
         request_digest.data());
  Digest key = compute_hmac("AWS4" + volume.secret_key, date);
  for (const char* component : {"us-east-1", "s3", "aws4_request"}) key = compute_hmac(key, component);
  const Digest signature =
      compute_hmac(key, fmt::format("AWS4-HMAC-SHA256\n{}\n{}\n{:02x}", time, scope, fmt::join(request_digest, "")));
  return fmt::format(
      "{} {} HTTP/1.1\r\nHost: {}\r\nx-amz-content-sha256: UNSIGNED-PAYLOAD\r\nx-amz-date: {}\r\nContent-Length: {}\r\n"
      "Authorization: AWS4-HMAC-SHA256 Credential={}/{}, SignedHeaders={}, Signature={:02x}\r\n\r\n",
      method, path, volume.address, time, content_length, volume.access_key, scope, kSignedHeaders,
      fmt::join(signature, ""));
}

Task<Result<Bytes>> receive_response(Stream& stream) {
  BufferedReader reader(stream);
  http::response_parser<http::string_body> parser;
  parser.eager(true);
  parser.body_limit(2 * kMaxSegmentSize);
  for (std::string input; !parser.is_done();) {
    const Result<Bytes> bytes = co_await reader.read_available(kMaxSegmentSize);
    if (!bytes) co_return bytes;
    if (bytes->empty()) co_return make_error(ErrorCode::io_error, "connection closed within an HTTP response");
    input += bytes->view();
    boost::system::error_code error;
    input.erase(0, parser.put(boost::asio::buffer(input), error));
    if (error && error != http::error::need_more) co_return make_error(ErrorCode::corrupt, "HTTP: {}", error.message());
  }
  if (parser.get().result() == http::status::ok) co_return Bytes::copy_from(parser.get().body());
  co_return make_error(ErrorCode::io_error, "HTTP status {}: {}", parser.get().result_int(), parser.get().body());
}

class S3Endpoint final : public Endpoint {
 public:
  explicit S3Endpoint(const VolumeSpecification& volume) : volume_(volume) {}

  Task<Status> connect_volume() override { co_return Status{}; }

  Task<Status> write_segment(std::size_t segment, std::size_t, Bytes data, bool) override {
    const Result<Bytes> reply = co_await send_request("PUT", segment, std::move(data));
    co_return reply ? Status{} : std::unexpected(reply.error());
  }

  Task<Result<Bytes>> read_segment(std::size_t segment, std::size_t, std::size_t) override {
    return send_request("GET", segment, {});
  }

 private:
  Task<Result<Bytes>> send_request(std::string_view method, std::size_t segment, Bytes body) {
    Result<std::unique_ptr<Stream>> stream;
    std::erase_if(idle_streams_, [](const auto& entry) { return get_time() - entry.first > kMaxIdleDuration; });
    if (idle_streams_.empty()) {
      stream = co_await connect_stream(volume_.address);
      if (!stream) co_return std::unexpected(stream.error());
    } else {
      stream = std::move(idle_streams_.back().second);
      idle_streams_.pop_back();
    }
    const Bytes header = Bytes::copy_from(format_header(volume_, method, segment, body.size()));
    if (Status status = co_await (*stream)->write_all({header, body}); !status)
      co_return std::unexpected(status.error());
    Result<Bytes> response = co_await receive_response(**stream);
    if (response) idle_streams_.emplace_back(get_time(), std::move(*stream));
    co_return response;
  }

  const VolumeSpecification& volume_;
  std::vector<std::pair<Instant, std::unique_ptr<Stream>>> idle_streams_;
};

}  // namespace

std::unique_ptr<Endpoint> create_s3_endpoint(const VolumeSpecification& volume) {
  return std::make_unique<S3Endpoint>(volume);
}

}  // namespace fhv::load
