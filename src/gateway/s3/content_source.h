#pragma once

#include "gateway/s3/digest.h"
#include "gateway/s3/s3_error.h"

namespace fhv::s3 {

struct ContentDigests {
  std::string md5;
  Checksum checksum;
  std::uint64_t size = 0;
};

// A sequence of bytes to store: a request body, or the source of a copy.
class ContentSource {
 public:
  virtual ~ContentSource() = default;
  // Yields the next 1 to `max_length` bytes. Yields none at the end, and only if the content is complete and intact.
  virtual Task<S3Result<Bytes>> read_chunk(std::size_t max_length) = 0;
  // Compares the digests of the whole content with those that the request stated. Precondition: read_chunk reached the
  // end.
  virtual S3Status verify_digests(const ContentDigests& /*digests*/) const { return {}; }
};

// Computes the ETag's MD5 and one optional checksum.
class ContentHasher {
 public:
  explicit ContentHasher(ChecksumAlgorithm algorithm) : algorithm_(algorithm), checksum_(algorithm) {}
  void update(std::string_view data) {
    md5_.update(data);
    checksum_.update(data);
    size_ += data.size();
  }
  ContentDigests finish() { return {md5_.finish(), {algorithm_, checksum_.finish()}, size_}; }

 private:
  ChecksumAlgorithm algorithm_;
  Hasher md5_ = Hasher::create_md5();
  Hasher checksum_;
  std::uint64_t size_ = 0;
};

}  // namespace fhv::s3
