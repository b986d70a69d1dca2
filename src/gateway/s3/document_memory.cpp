#include "gateway/s3/document_memory.h"

#include <map>
#include <mutex>

namespace fhv::s3 {
namespace {

constexpr std::size_t kBudgetSize = 192 * kMiB;

struct Budget {
  std::mutex mutex;
  std::size_t used_bytes = 0;
  std::map<std::string, std::size_t> used_bytes_by_owner;
};

Budget& get_budget() {
  static Budget budget;
  return budget;
}

std::size_t get_shared_size(std::size_t size) { return size - std::min(size, kSmallDocumentSize); }

}  // namespace

bool DocumentMemory::try_resize(std::size_t size) {
  const std::size_t old_bytes = get_shared_size(size_);
  if (const std::size_t new_bytes = get_shared_size(size); new_bytes != old_bytes) {
    Budget& budget = get_budget();
    const std::scoped_lock lock(budget.mutex);
    const auto owner = budget.used_bytes_by_owner.try_emplace(get_home_volume(key_)).first;
    const std::size_t used_bytes = budget.used_bytes - old_bytes + new_bytes;
    const std::size_t owner_bytes = owner->second - old_bytes + new_bytes;
    const bool is_allowed = new_bytes < old_bytes || used_bytes + owner_bytes <= kBudgetSize;
    if (is_allowed) {
      budget.used_bytes = used_bytes;
      owner->second = owner_bytes;
    }
    if (owner->second == 0) budget.used_bytes_by_owner.erase(owner);
    if (!is_allowed) return false;
  }
  size_ = size;
  return true;
}

S3Status DocumentMemory::add_bytes(std::size_t byte_count) {
  if (try_resize(size_ + byte_count)) return {};
  return make_s3_error(kSlowDown, "The gateway has no memory for {} bytes of XML. Send fewer large requests at once.",
                       size_ + byte_count);
}

}  // namespace fhv::s3
