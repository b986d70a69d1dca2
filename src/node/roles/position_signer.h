#pragma once

#include "protocol/client_messages.h"
#include "rpc/crypto.h"

namespace fhv {

// Authenticates the positions that owners give to clients, since a false one would stop the volume (R20). Every node
// has the root keys, and no tenant has.
class PositionSigner {
 public:
  // Oldest first. Without a key, no position is authentic.
  void set_root_keys(std::vector<Block256> root_keys) {
    has_replaced_key_ |= has_keys() && !root_keys.empty() && root_keys.front() != root_keys_.front();
    root_keys_ = std::move(root_keys);
    last_signed_ = {};
  }
  bool has_keys() const { return !root_keys_.empty(); }

  // True if a reply at `position` needs a MAC for a client that has presented `observed`. After the retirement of a
  // key, the MAC that the client holds may be invalid.
  bool needs_mac(HistoryPosition position, HistoryPosition observed) const {
    return position > observed || (has_replaced_key_ && position == observed);
  }
  PositionMac sign_position(VolumeId volume, HistoryPosition position);
  bool is_authentic(VolumeId volume, HistoryPosition position, PositionMac mac) const;

 private:
  std::vector<Block256> root_keys_;
  bool has_replaced_key_ = false;  // In this boot. A restart ends the generation, and so advances every position.
  // The replies to the mutations of one commit follow each other, and share a position.
  std::pair<VolumeId, HistoryPosition> last_signed_;
  PositionMac last_mac_;
};

}  // namespace fhv
