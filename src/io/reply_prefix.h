#pragma once

#include <optional>

#include "base/log.h"
#include "io/liveness_proof.h"

namespace fhv {

// The bytes with which a connection's next reply starts, whatever its outcome. They serve as probes (LivenessProof).
class ReplyPrefix {
 public:
  explicit ReplyPrefix(std::string_view prefix) : prefix_(Bytes::copy_from(prefix)) {}

  // Returns the next byte to send, if one is left for `kind`. Precondition: a request is unanswered.
  std::optional<Bytes> take_byte(ProbeKind kind) {
    const std::size_t reserved_size = kind == ProbeKind::required ? 0 : kRequiredProbeCount;
    if (sent_size_ + reserved_size >= prefix_.size()) return std::nullopt;
    return prefix_.slice(sent_size_++, 1);
  }
  bool has_sent_bytes() const { return sent_size_ > 0; }
  // Returns the part of the next reply's `header` that is still to be sent. The whole prefix is then available again.
  Bytes remove_sent_bytes(Bytes header) {
    if (sent_size_ == 0) return header;
    FHV_CHECK(header.view().starts_with(prefix_.view().substr(0, sent_size_)));
    return header.slice(std::exchange(sent_size_, 0));
  }

 private:
  static constexpr std::size_t kRequiredProbeCount = 2;  // For one mutation in one generation of its volume.

  const Bytes prefix_;
  std::size_t sent_size_ = 0;
};

}  // namespace fhv
