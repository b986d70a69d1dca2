#pragma once

#include "gateway/s3/chunk_decoder.h"
#include "gateway/s3/content_source.h"

namespace fhv::s3 {

// What the headers say about a request body.
struct BodyFormat {
  std::optional<std::uint64_t> size;  // Without the aws-chunked framing.
  bool is_chunked = false;
  bool has_chunk_signatures = false;
  std::string sha256;  // Each digest is empty if the request states none.
  std::string md5;
  Checksum checksum;
  bool has_checksum_trailer = false;

  S3Status verify_digests(const ContentDigests& digests) const;
};

// With `has_object_checksum`, a checksum header is not about the body.
S3Result<BodyFormat> parse_body_format(const S3Request& request, std::string_view payload_hash,
                                       bool has_object_checksum = false);

// Reads a request body, and checks its signatures and its length.
class BodyReader final : public ContentSource {
 public:
  BodyReader(HttpExchange& exchange, BodyFormat format, const Signer& signer);

  Task<S3Result<Bytes>> read_chunk(std::size_t max_length) override;
  S3Status verify_digests(const ContentDigests& digests) const override { return format_.verify_digests(digests); }

 private:
  Task<S3Result<Bytes>> read_raw(std::size_t max_length);
  Task<S3Result<Bytes>> read_decoded(std::size_t max_length);
  S3Status finish_body();

  HttpExchange& exchange_;
  BodyFormat format_;
  std::optional<ChunkDecoder> decoder_;
  Bytes undecoded_;
  Hasher sha256_;
  std::uint64_t received_size_ = 0;
};

}  // namespace fhv::s3
