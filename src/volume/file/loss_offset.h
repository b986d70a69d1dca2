#pragma once

#include "volume/transaction.h"

namespace fhv::file {

// Exceeds the number of lost mutations that no node knows of, whose sequences are issued again.
inline constexpr Sequence kSequenceGapPerGeneration = Sequence{1} << 32;

// The multiple of kSequenceGapPerGeneration that `volume` has used. A clone inherits it, unlike the configuration, and
// an import raises it.
struct LossOffset {
  VolumeId volume;
  Generation inherited = 0;
  Generation own = 0;
  bool operator==(const LossOffset&) const = default;

  // Returns the offset that applies to `transaction`, if this one is stored.
  LossOffset get_current(const Transaction& transaction) const {
    const VolumeId id = transaction.get_volume_id();
    return {id, inherited + (volume != id ? own : Generation{}), transaction.get_loss_generation()};
  }
  Sequence get_unique_sequence(const Transaction& transaction) const {
    return transaction.get_sequence() + (inherited + own) * kSequenceGapPerGeneration;
  }
};

}  // namespace fhv::file
