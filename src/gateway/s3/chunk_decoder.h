#pragma once

#include "gateway/s3/signature.h"

namespace fhv::s3 {

// Decodes an aws-chunked body incrementally, in constant memory. A chunk's bytes are output before its signature is
// checked, so the caller must publish nothing until finish succeeds.
class ChunkDecoder {
 public:
  // With `signer`, every chunk and the trailers must be signed.
  explicit ChunkDecoder(std::optional<Signer> signer) : signer_(std::move(signer)) {}

  // Moves payload from the start of `input` to the start of `output`, and shortens both. Returns when `input` is empty,
  // or when `output` is full and more payload follows.
  S3Status decode(std::string_view& input, std::span<char>& output);
  // Call at the end of the body. Returns the trailers, with names in lower case.
  S3Result<std::vector<HttpHeader>> finish();

 private:
  enum class State : std::uint8_t { chunk_header, chunk_data, chunk_end, trailers };

  S3Status handle_line(std::string_view line);
  S3Status start_chunk(std::string_view line);
  S3Status verify_chunk();
  S3Status add_trailer(std::string_view line);

  std::optional<Signer> signer_;
  State state_ = State::chunk_header;
  std::string line_;
  std::uint64_t remaining_size_ = 0;
  Hasher chunk_hasher_{ChecksumAlgorithm::none};
  std::string chunk_signature_;
  std::vector<HttpHeader> trailers_;
  std::string trailer_signature_;
  std::size_t trailer_line_count_ = 0;
};

}  // namespace fhv::s3
