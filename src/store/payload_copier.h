#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "store/payload_hasher.h"
#include "store/prefetch.h"

namespace fhv::store {

struct Payload {
  ByteChain parts;
  std::optional<std::uint64_t> checksum;  // See compute_payload_checksum.
};

// Copies a sequence of payloads, followed by zeros, and hashes each at its destination.
class PayloadCopier {
 public:
  explicit PayloadCopier(std::span<const Payload> payloads) : payloads_(payloads) {}

  void copy_bytes(std::span<char> output) {
    while (!output.empty() && checksums_.size() < payloads_.size()) {
      const ByteChain& parts = payloads_[checksums_.size()].parts;
      const std::string_view part = parts[part_index_].view().substr(offset_, output.size());
      prefetch_bytes<MemoryAccess::read>(parts[part_index_].view(), offset_ + kPrefetchDistance, part.size());
      std::copy_n(part.data(), part.size(), output.data());
      hasher_.add_bytes({output.data(), part.size()});
      output = output.subspan(part.size());
      offset_ += part.size();
      for (; part_index_ < parts.size() && offset_ == parts[part_index_].size(); ++part_index_) offset_ = 0;
      if (part_index_ < parts.size()) continue;
      checksums_.push_back(hasher_.take_checksum());
      part_index_ = 0;
    }
    std::ranges::fill(output, 0);
  }

  // One for each payload that is completely copied.
  std::vector<std::uint64_t> take_checksums() { return std::move(checksums_); }

 private:
  PayloadHasher hasher_;
  std::span<const Payload> payloads_;
  std::vector<std::uint64_t> checksums_;
  std::size_t part_index_ = 0;
  std::size_t offset_ = 0;
};

}  // namespace fhv::store
