#include "rack_protocol.h"

#include <algorithm>
#include <bit>

namespace fhv::model {
namespace {

constexpr int kRecordCount = 3;

// Returns the first node of each rack that has one of `nodes`.
unsigned get_racks(unsigned nodes) { return (nodes | nodes >> 1) & 0x55; }
int count_racks(unsigned nodes) { return std::popcount(get_racks(nodes)); }

}  // namespace

// As NodeTable::can_hide_name.
bool RackProtocol::can_hide_name(NodeSet answering_nodes) const {
  const unsigned unresponsive_nodes = get_all_nodes() & ~answering_nodes;
  const int unresponsive_count = std::popcount(unresponsive_nodes);
  const int unresponsive_rack_count = count_racks(unresponsive_nodes);
  const int lost_record_count = (answering_nodes & state_.unaudited_nodes) != 0 ? 1 : 0;
  if (unresponsive_count + lost_record_count < kRecordCount) return false;
  if (unresponsive_rack_count + lost_record_count >= kRecordCount) return true;
  if (options_.rack_count - unresponsive_rack_count <= lost_record_count) return true;
  return unresponsive_count >= kRecordCount && 2 * unresponsive_rack_count >= options_.rack_count &&
         !options_.no_rack_majority;
}

// As choose_record_holders, with any choice of the further nodes.
void RackProtocol::expand_first_claims(NodeSet answering_nodes) {
  const int expected_rack_count = options_.no_claim_spread ? 1 : std::min(kRecordCount, count_racks(answering_nodes));
  for (unsigned holders = answering_nodes; holders != 0; holders = (holders - 1) & answering_nodes) {
    if (std::popcount(holders) < kRecordCount || count_racks(holders) < expected_rack_count) continue;
    RackState& next = add_transition("the first claim is stored on the nodes", kNoNode, static_cast<int>(holders));
    next.record_holders = holders;
    next.is_confined = count_racks(answering_nodes) < std::min(kRecordCount, options_.rack_count) ? 1 : 0;
  }
}

// A confined claim does not tolerate a lost disk.
void RackProtocol::expand_lost_disks() {
  if (state_.unaudited_nodes != 0 || state_.is_confined != 0) return;
  for (int node = 0; node < 2 * options_.rack_count; ++node) {
    RackState& next = add_transition("an empty disk returns on node", kNoNode, node);
    next.record_holders &= ~(1 << node);
    next.unaudited_nodes |= 1 << node;
  }
}

void RackProtocol::add_transitions() {
  if (state_.record_holders != 0 && options_.old_disk_limit != 0) expand_lost_disks();
  for (unsigned answering_nodes = 1; answering_nodes <= get_all_nodes(); ++answering_nodes) {
    if (std::popcount(answering_nodes) < kRecordCount || can_hide_name(answering_nodes)) continue;
    if (state_.record_holders == 0) {
      expand_first_claims(answering_nodes);
    } else if ((answering_nodes & state_.record_holders) == 0) {
      add_transition("the second creator hears from the nodes", kNoNode, static_cast<int>(answering_nodes)).violation =
          Violation::name_owned_twice;
    }
  }
}

}  // namespace fhv::model
