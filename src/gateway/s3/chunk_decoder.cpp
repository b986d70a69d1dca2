#include "gateway/s3/chunk_decoder.h"

#include <algorithm>

#include "gateway/s3/text.h"

namespace fhv::s3 {
namespace {

constexpr std::size_t kMaxLineSize = 256;
constexpr std::size_t kMaxTrailerLineCount = 8;

}  // namespace

S3Status ChunkDecoder::decode(std::string_view& input, std::span<char>& output) {
  while (!input.empty()) {
    if (state_ == State::chunk_data) {
      const std::string_view data = input.substr(0, std::min<std::uint64_t>(remaining_size_, output.size()));
      if (data.empty()) break;
      std::ranges::copy(data, output.begin());
      chunk_hasher_.update(data);
      input.remove_prefix(data.size());
      output = output.subspan(data.size());
      remaining_size_ -= data.size();
      if (remaining_size_ == 0) state_ = State::chunk_end;
      continue;
    }
    const std::size_t input_size = input.size();
    const std::string_view text = take_token(input, '\n');
    if (line_.size() + text.size() > kMaxLineSize) {
      return make_s3_error(kIncompleteBody, "A line of the aws-chunked body exceeds {} bytes.", kMaxLineSize);
    }
    line_ += text;
    if (text.size() == input_size) break;
    if (line_.ends_with('\r')) line_.pop_back();
    FHV_TRY(return, handle_line(std::exchange(line_, {})));
  }
  return {};
}

S3Status ChunkDecoder::handle_line(std::string_view line) {
  if (state_ == State::chunk_header) return start_chunk(line);
  if (state_ == State::trailers) return add_trailer(line);
  if (!line.empty()) return make_s3_error(kIncompleteBody, "A chunk of the aws-chunked body is longer than its size.");
  state_ = State::chunk_header;
  return verify_chunk();
}

S3Status ChunkDecoder::start_chunk(std::string_view line) {
  std::string_view extension = line;
  const auto size = parse_unsigned(take_token(extension, ';'), 16);
  if (!size || (signer_ && take_token(extension, '=') != "chunk-signature")) {
    return make_s3_error(kIncompleteBody, "Malformed aws-chunked chunk header '{}'.", line);
  }
  remaining_size_ = *size;
  chunk_signature_ = extension;
  chunk_hasher_ = Hasher(signer_ ? ChecksumAlgorithm::sha256 : ChecksumAlgorithm::none);
  state_ = *size == 0 ? State::trailers : State::chunk_data;
  return *size == 0 ? verify_chunk() : S3Status();
}

S3Status ChunkDecoder::verify_chunk() {
  if (!signer_ || are_secrets_equal(signer_->sign_chunk(chunk_hasher_.finish()), chunk_signature_)) return {};
  return make_s3_error(kSignatureDoesNotMatch, "The chunk signature '{}' does not match the chunk.", chunk_signature_);
}

S3Status ChunkDecoder::add_trailer(std::string_view line) {
  if (++trailer_line_count_ > kMaxTrailerLineCount || (!line.empty() && !line.contains(':'))) {
    return make_s3_error(kMalformedTrailer, "Unexpected trailer line '{}'.", line);
  }
  if (line.empty()) return {};
  std::string name = convert_to_lower_case(take_token(line, ':'));
  if (name == "x-amz-trailer-signature") {
    trailer_signature_ = trim_spaces(line);
  } else {
    trailers_.push_back({std::move(name), std::string(trim_spaces(line))});
  }
  return {};
}

S3Result<std::vector<HttpHeader>> ChunkDecoder::finish() {
  if (state_ != State::trailers) return make_s3_error(kIncompleteBody, "The aws-chunked body lacks its final chunk.");
  FHV_TRY(return, add_trailer(line_));
  if (signer_ && !trailers_.empty()) {
    std::string canonical;
    for (const auto& [name, value] : trailers_) canonical += fmt::format("{}:{}\n", name, value);
    if (!are_secrets_equal(signer_->sign_trailer(canonical), trailer_signature_)) {
      return make_s3_error(kSignatureDoesNotMatch, "The trailer signature '{}' does not match.", trailer_signature_);
    }
  }
  return std::move(trailers_);
}

}  // namespace fhv::s3
