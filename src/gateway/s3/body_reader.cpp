#include "gateway/s3/body_reader.h"

#include <algorithm>

#include "base/metrics.h"
#include "gateway/s3/headers.h"
#include "gateway/s3/text.h"

namespace fhv::s3 {
namespace {

constexpr std::size_t kFramedReadSize = 128 * kKiB;

S3Status parse_payload_hash(std::string_view payload_hash, BodyFormat& format) {
  format.has_chunk_signatures = payload_hash == "STREAMING-AWS4-HMAC-SHA256-PAYLOAD" ||
                                payload_hash == "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER";
  format.is_chunked = format.has_chunk_signatures || payload_hash == "STREAMING-UNSIGNED-PAYLOAD-TRAILER";
  if (format.is_chunked || payload_hash == kUnsignedPayload) return {};
  format.sha256 = decode_hex(payload_hash).value_or("");
  if (format.sha256.size() == SHA256_DIGEST_LENGTH) return {};
  return make_s3_error(payload_hash.starts_with("STREAMING-") ? kNotImplemented : kInvalidArgument,
                       "x-amz-content-sha256 has the unsupported value '{}'.", payload_hash);
}

S3Status parse_expected_checksum(const S3Request& request, BodyFormat& format) {
  FHV_TRY_VALUE(return, checksum, parse_checksum_header(request));
  format.checksum = std::move(checksum);
  // SDK presigners do not know the body, and put the CRC32 of no bytes into the URL of every upload.
  if (request.find_parameter("x-amz-checksum-crc32") == "AAAAAA==") format.checksum.digest.clear();

  if (const auto trailer = request.find_header("x-amz-trailer")) {
    const auto* names = std::ranges::find(kChecksums, convert_to_lower_case(*trailer), &ChecksumNames::header);
    if (names == std::end(kChecksums))
      return make_s3_error(kNotImplemented, "The trailer '{}' is not supported.", *trailer);
    if (!format.is_chunked || format.checksum.algorithm != ChecksumAlgorithm::none) {
      return make_s3_error(kInvalidRequest, "The trailer {} requires an aws-chunked body and no checksum header.",
                           *trailer);
    }
    format.checksum.algorithm = names->algorithm;
    format.has_checksum_trailer = true;
  }
  FHV_TRY_VALUE(return, algorithm, parse_checksum_algorithm(request, "x-amz-sdk-checksum-algorithm"));
  if (format.checksum.algorithm == ChecksumAlgorithm::none) format.checksum.algorithm = algorithm;
  return {};
}

}  // namespace

S3Result<BodyFormat> parse_body_format(const S3Request& request, std::string_view payload_hash,
                                       bool has_object_checksum) {
  BodyFormat format{.size = request.http->content_length};
  FHV_TRY(return, parse_payload_hash(payload_hash, format));
  if (format.is_chunked) {
    const std::string_view text = request.find_header("x-amz-decoded-content-length").value_or("");
    format.size = parse_unsigned(text);
    if (!format.size) {
      return make_s3_error(kMissingContentLength, "x-amz-decoded-content-length must be a number, but is '{}'.", text);
    }
  }
  if (!format.is_chunked && request.find_header("content-encoding").value_or("").contains("aws-chunked") &&
      request.find_header("x-amz-decoded-content-length")) {
    return make_s3_error(kInvalidRequest, "An aws-chunked body needs a STREAMING- x-amz-content-sha256, not '{}'.",
                         payload_hash);
  }
  if (const auto text = request.find_header("content-md5")) {
    format.md5 = decode_base64(*text).value_or("");
    if (format.md5.size() != MD5_DIGEST_LENGTH) {
      return make_s3_error(kInvalidDigest, "Content-MD5 must be 16 bytes in base64, but is '{}'.", *text);
    }
  }
  if (!has_object_checksum || request.find_header("x-amz-trailer")) {
    FHV_TRY(return, parse_expected_checksum(request, format));
  }
  return format;
}

BodyReader::BodyReader(HttpExchange& exchange, BodyFormat format, const Signer& signer)
    : exchange_(exchange),
      format_(std::move(format)),
      sha256_(format_.sha256.empty() ? ChecksumAlgorithm::none : ChecksumAlgorithm::sha256) {
  if (format_.is_chunked) decoder_.emplace(format_.has_chunk_signatures ? std::optional(signer) : std::nullopt);
}

Task<S3Result<Bytes>> BodyReader::read_raw(std::size_t max_length) {
  static Metric& received_bytes =
      get_metric(MetricType::counter, "fhv_s3_received_bytes_total", "Bytes of S3 request bodies");
  Result<Bytes> data = co_await exchange_.read_body(max_length);
  if (!data) {
    co_return make_s3_error(data.error().code == ErrorCode::timeout ? kRequestTimeout : kIncompleteBody,
                            "The body ended after {} bytes: {}", received_size_, data.error().message);
  }
  received_bytes.fetch_add(static_cast<std::int64_t>(data->size()), std::memory_order_relaxed);
  co_return std::move(*data);
}

Task<S3Result<Bytes>> BodyReader::read_decoded(std::size_t max_length) {
  const Bytes buffer = Bytes::allocate(max_length);
  std::span<char> output(buffer.mutable_data(), buffer.size());
  while (!output.empty()) {
    if (undecoded_.empty()) {
      FHV_TRY_VALUE(co_return, data, co_await read_raw(kFramedReadSize));
      if (data.empty()) break;
      undecoded_ = std::move(data);
    }
    std::string_view input = undecoded_.view();
    FHV_TRY(co_return, decoder_->decode(input, output));
    undecoded_ = undecoded_.slice(undecoded_.size() - input.size());
  }
  co_return buffer.slice(0, buffer.size() - output.size());
}

Task<S3Result<Bytes>> BodyReader::read_chunk(std::size_t max_length) {
  // At the stated size, one more byte is requested to confirm the end.
  const std::uint64_t size = format_.size.value_or(std::numeric_limits<std::uint64_t>::max());
  max_length = std::clamp<std::uint64_t>(size - received_size_, 1, max_length);
  FHV_TRY_VALUE(co_return, data, co_await (decoder_ ? read_decoded(max_length) : read_raw(max_length)));
  received_size_ += data.size();
  if (format_.size && (data.empty() ? received_size_ < size : received_size_ > size)) {
    co_return make_s3_error(kIncompleteBody, "The body is {} than its stated {} bytes.",
                            data.empty() ? "shorter" : "longer", size);
  }
  sha256_.update(data.view());
  if (data.empty()) {
    FHV_TRY(co_return, finish_body());
  }
  co_return std::move(data);
}

S3Status BodyReader::finish_body() {
  if (const std::string sha256 = sha256_.finish(); sha256 != format_.sha256) {
    return make_s3_error(kContentSha256Mismatch, "The body's SHA-256 is {}, but x-amz-content-sha256 is {}.",
                         encode_hex(sha256), encode_hex(format_.sha256));
  }
  if (!decoder_) return {};
  FHV_TRY_VALUE(return, trailers, decoder_->finish());
  if (trailers.empty() && !format_.has_checksum_trailer) return {};
  if (!format_.has_checksum_trailer || trailers.size() != 1 ||
      trailers.front().name != get_checksum_names(format_.checksum.algorithm).header) {
    return make_s3_error(kMalformedTrailer, "The body's {} trailers do not match x-amz-trailer.", trailers.size());
  }
  FHV_TRY_VALUE(return, checksum,
                      parse_checksum(get_checksum_names(format_.checksum.algorithm), trailers.front().value));
  format_.checksum = std::move(checksum);
  return {};
}

S3Status BodyFormat::verify_digests(const ContentDigests& digests) const {
  const auto compare = [](std::string_view name, const std::string& actual, const std::string& stated) -> S3Status {
    if (stated.empty() || stated == actual) return {};
    return make_s3_error(kBadDigest, "The body's {} is {}, but the request states {}.", name, encode_base64(actual),
                         encode_base64(stated));
  };
  FHV_TRY(return, compare("MD5", digests.md5, md5));
  return compare("checksum", digests.checksum.digest, checksum.digest);
}

}  // namespace fhv::s3
