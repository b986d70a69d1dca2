#pragma once

#include "gateway/s3/body_reader.h"

namespace fhv::s3 {

// Reads a multipart/form-data body (RFC 7578): its fields up to the one named "file", and then that one as content.
class FormReader final : public ContentSource {
 public:
  struct Fields {
    std::vector<HttpHeader> values;  // The names are in lower case.
    std::string file_name;
  };
  struct SizeRange {
    std::uint64_t minimum = 0;
    std::uint64_t maximum = bucket::kMaxBlobSize;
  };

  // `body` must outlive it, and has `body_size` bytes.
  FormReader(ContentSource& body, std::uint64_t body_size) : body_(body), unread_size_(body_size) {}

  Task<S3Result<Fields>> read_fields(std::string_view content_type);
  // Makes the content the file, which must be within `range` and have the digests of `format`. Returns an upper bound
  // of its size, since ignored fields can follow it.
  S3Result<std::uint64_t> start_file(SizeRange range, BodyFormat format);

  Task<S3Result<Bytes>> read_chunk(std::size_t max_length) override;
  S3Status verify_digests(const ContentDigests& digests) const override { return format_.verify_digests(digests); }

 private:
  // Appends to buffer_ until it has `size` bytes, or the body has ended.
  Task<S3Status> fill_buffer(std::size_t size);
  // Removes and returns the text before `separator`, which must be within the limit of the fields.
  Task<S3Result<std::string>> take_text(std::string_view separator);
  Task<S3Status> finish_file();

  ContentSource& body_;
  std::uint64_t unread_size_;
  std::string buffer_ = "\r\n";  // So the first delimiter has the form of the others.
  std::string delimiter_;
  std::size_t fields_size_ = 0;
  SizeRange range_;
  BodyFormat format_;
  std::uint64_t file_size_ = 0;
};

}  // namespace fhv::s3
