#pragma once

// Three ranges of a bucket that pass slices of keys to each other, with messages that are delayed, lost or repeated,
// accepted losses, and repairs that are interrupted at any step (R31, R32). Each range is one linearizable volume,
// which the other models show. The repair calls the production repair_bounds. `slices` bounds the transfers, `losses`
// the losses, and `generations` the repairs.

#include "basic_protocol.h"

namespace fhv::model {

inline constexpr int kRangeCount = 3;
inline constexpr int kKeyCount = 3;

using KeySet = std::uint8_t;  // One bit per key.

struct RangeVersion {
  std::uint8_t epoch, count;
  auto operator<=>(const RangeVersion&) const = default;
};

struct Range {
  struct Verdict {
    RangeVersion slice;
    std::uint8_t is_accepted;
  };
  KeySet bounds, outgoing;
  KeySet current;  // The keys whose latest write it holds.
  std::uint8_t recipient;
  RangeVersion version;
  std::uint8_t fence;
  std::array<Verdict, kRangeCount> verdicts;
};

struct SplitState {
  // It can be delivered at any later time.
  struct Attach {
    KeySet keys, current;
    std::uint8_t recipient;
    RangeVersion version;
  };
  struct Claim {
    KeySet bounds, outgoing, current;
    RangeVersion version;
    std::uint8_t loss_count;
  };
  enum class Reply : std::uint8_t { none, accepted, refused };

  std::array<Range, kRangeCount> ranges;
  std::array<std::uint8_t, kRangeCount> loss_counts;
  NodeSet unconfirmed;
  std::array<Attach, kRangeCount> attaches;  // By donor.
  std::array<Reply, kRangeCount> replies;    // On each donor's outgoing slice.
  Range checkpoint;                          // An earlier state of `checkpointed`.
  NodeSet checkpointed;
  std::uint8_t repair_epoch;
  NodeSet claimed;
  std::array<Claim, kRangeCount> claims;
  KeySet lost_keys;  // Their latest write is part of an accepted loss.
  std::uint8_t slice_count, loss_count;
  Violation violation;
};

class SplitProtocol : public BasicProtocol<SplitState> {
 public:
  using BasicProtocol::BasicProtocol;
  SplitState make_initial_state() const;

 private:
  void add_transitions() override;
  bool is_transferring(int index) const;
  void expand_detach(int donor);
  void expand_attach(int donor, const SplitState::Attach& attach, bool has_records);
  void expand_finish(int donor);
  void expand_loss(int index);
  void expand_repair();
};

}  // namespace fhv::model
