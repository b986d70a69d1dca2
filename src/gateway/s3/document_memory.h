#pragma once

#include "gateway/s3/access_key.h"
#include "gateway/s3/s3_error.h"

namespace fhv::s3 {

// What any request may hold without a share of the budget.
inline constexpr std::size_t kSmallDocumentSize = 128 * kKiB;

// One request's share of the process's budget for XML bodies, responses, and the lists that they are made from. The
// requests of one tenant, or of one bucket's keys, never hold more than they leave free.
class DocumentMemory {
 public:
  // `key` must outlive it.
  explicit DocumentMemory(const AccessKey& key) : key_(key) {}
  DocumentMemory(const DocumentMemory&) = delete;
  ~DocumentMemory() { try_resize(0); }

  // Returns false, and keeps the old size, if the budget does not allow `size` bytes in total. Shrinking succeeds.
  bool try_resize(std::size_t size);
  // Fails with SlowDown unless `byte_count` more bytes are allowed.
  S3Status add_bytes(std::size_t byte_count);
  std::size_t get_size() const { return size_; }

 private:
  const AccessKey& key_;
  std::size_t size_ = 0;
};

}  // namespace fhv::s3
