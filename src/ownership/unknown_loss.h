#pragma once

// Two rolled-back copies have lost a number of committed mutations that no member need know, possibly none (R28). These
// functions perform no I/O.

#include "ownership/successor.h"

namespace fhv {

// True if the volume is stopped until a disk covers one of the lost logs, or an operator accepts the loss.
inline bool has_unknown_loss(const Configuration& configuration) {
  return configuration.loss_record && configuration.loss_record->is_extent_unknown;
}

// Returns nullptr unless `configuration` awaits a disk of `node`.
const LostLog* find_lost_log(const Configuration& configuration, NodeId node);

// Returns the loss of unknown extent with which the successor of `current` starts, if any.
std::optional<LossRecord> find_unknown_loss(const Configuration& current, const RecoveryInput& input);

}  // namespace fhv
