#pragma once

// One node with three keepers and a write quorum of two, while those are drained and their drains cancelled (R28). The
// node learns of a drain at any later time, or never. An image of its disk that lacks a published position must not be
// confirmed. It omits the change of the keepers, which only publishes one more position to the former ones.

#include "basic_protocol.h"

namespace fhv::model {

inline constexpr int kModelledKeeperCount = 3;

struct KeeperState {
  std::array<std::uint8_t, kModelledKeeperCount> kept_positions;
  NodeSet draining_keepers;
  NodeSet later_epoch_keepers;     // Each has stored a drain of its own since it was chosen.
  NodeSet unresponsively_drained;  // Only other nodes have stored the drain of these.
  NodeSet uncounted_keepers;       // The node counts these as storing every position.
  std::uint8_t position, published_position;
  Violation violation;
};

class KeeperProtocol : public BasicProtocol<KeeperState> {
 public:
  using BasicProtocol::BasicProtocol;
  KeeperState make_initial_state() const { return {}; }

 private:
  void add_transitions() override;
  void expand_keeper(int keeper);
  bool can_confirm(int keeper, int image_position) const;
};

}  // namespace fhv::model
