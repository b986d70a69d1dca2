#include "node/roles/position_signer.h"

#include <algorithm>
#include <cstring>
#include <utility>

namespace fhv {
namespace {

// Each guess costs a request, so 64 bits suffice.
PositionMac compute_position_mac(const Block256& root_key, VolumeId volume, HistoryPosition position) {
  const std::array<std::uint64_t, 3> message{volume.value, position.generation, position.sequence};
  PositionMac mac;
  std::memcpy(&mac.value, compute_mac(root_key, "fhv position", view_as_bytes(message)).data(), sizeof mac.value);
  return mac;
}

}  // namespace

// During a rotation, some nodes may lack the newest key.
PositionMac PositionSigner::sign_position(VolumeId volume, HistoryPosition position) {
  if (root_keys_.empty()) return {};
  if (const std::pair signed_now(volume, position); std::exchange(last_signed_, signed_now) != signed_now)
    last_mac_ = compute_position_mac(root_keys_.front(), volume, position);
  return last_mac_;
}

bool PositionSigner::is_authentic(VolumeId volume, HistoryPosition position, PositionMac mac) const {
  return mac && std::ranges::any_of(root_keys_, [&](const Block256& root_key) {
           return compute_position_mac(root_key, volume, position) == mac;
         });
}

}  // namespace fhv
