#pragma once

// R45 for one node, which is the mirror of two volumes and the copy of a restore. Each write allocates one
// unit, and needs credit. The node's bytes may exceed its capacity by less than one volume's uncommitted writes, since
// a grant leaves the volume's own tail to its owner. The excess must not add up over volumes.

#include "basic_protocol.h"

namespace fhv::model {

// A message stays in its slot after its delivery, so it can arrive repeatedly. The next one replaces it.
struct CreditMessage {
  std::uint8_t is_present;
  std::uint8_t last_sequence;
  std::uint8_t committed_sequence;
  std::uint8_t credit_total;  // Consumed in a request, and granted in a reply.
  std::uint8_t awaited_count;
};

struct CreditedVolume {
  struct Owner {
    std::uint8_t last_sequence, committed_sequence, waiting_count, granted_total, consumed_total;
  } owner;
  struct Mirror {
    std::uint8_t last_sequence, applied_sequence, granted_total, consumed_total;
  } mirror;
  CreditMessage request, reply;
};

struct CreditState {
  std::array<CreditedVolume, 2> volumes;
  CreditMessage delayed_request;  // Of the first volume. Later ones overtake it.
  std::uint8_t has_new_generation;
  std::uint8_t reserved_count;  // The size to which the restored copy may grow.
  std::uint8_t restored_count;
  Violation violation;
};

class CreditProtocol : public BasicProtocol<CreditState> {
 public:
  using BasicProtocol::BasicProtocol;
  CreditState make_initial_state() const { return {}; }

 private:
  void add_transitions() override;
  void expand_owner(int index);
  void expand_delivery(int index, const CreditMessage& request);
  void expand_generation_change();
  void expand_restore();
  // As SpaceLedger::subtract_promises, for the volume `index`, or for the restore if that is kNoNode.
  int count_available_units(const CreditState& state, int index) const;
};

}  // namespace fhv::model
