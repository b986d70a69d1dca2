#include "search.h"

#include <algorithm>
#include <deque>
#include <ranges>

#include "credit_protocol.h"
#include "fork_protocol.h"
#include "inventory_protocol.h"
#include "keeper_protocol.h"
#include "lineage_protocol.h"
#include "name_index_protocol.h"
#include "name_protocol.h"
#include "offload_protocol.h"
#include "old_disk_protocol.h"
#include "protocol.h"
#include "rack_protocol.h"
#include "retirement_protocol.h"
#include "revival_protocol.h"
#include "split_protocol.h"

namespace fhv::model {
namespace {

template <typename AnyState>
std::uint64_t compute_fingerprint(const AnyState& state) {
  const std::size_t length = get_used_size(state);
  return std::max<std::uint64_t>(1, std::hash<std::string_view>{}({reinterpret_cast<const char*>(&state), length}));
}

// An open-addressing set of fingerprints, with each one's predecessor unless the search is depth-first.
class VisitedStates {
 public:
  explicit VisitedStates(const Options& options)
      : shift_(64 - options.table_bits),
        slots_(1ULL << options.table_bits),
        parents_(options.depth_first ? 0 : slots_.size()) {}

  void prefetch_slot(std::uint64_t fingerprint) const { __builtin_prefetch(&slots_[fingerprint >> shift_]); }
  bool insert_state(std::uint64_t fingerprint, std::uint64_t parent) {
    const std::size_t index = find_slot(fingerprint);
    if (slots_[index] != 0) return false;
    slots_[index] = fingerprint;
    if (!parents_.empty()) parents_[index] = parent;
    ++count_;
    return true;
  }
  // Returns the path from the initial state, which is left out, to `fingerprint`.
  std::deque<std::uint64_t> find_path(std::uint64_t fingerprint) const {
    std::deque<std::uint64_t> path;
    for (; !parents_.empty() && parents_[find_slot(fingerprint)] != 0; fingerprint = parents_[find_slot(fingerprint)]) {
      path.push_front(fingerprint);
    }
    return path;
  }
  std::size_t get_count() const { return count_; }
  bool is_full() const { return count_ > slots_.size() / 10 * 9; }

 private:
  std::size_t find_slot(std::uint64_t fingerprint) const {
    std::size_t index = fingerprint >> shift_;
    while (slots_[index] != 0 && slots_[index] != fingerprint) index = (index + 1) & (slots_.size() - 1);
    return index;
  }

  int shift_;
  std::vector<std::uint64_t> slots_;
  std::vector<std::uint64_t> parents_;
  std::size_t count_ = 0;
};

template <typename AnyProtocol>
std::vector<std::string> format_trace(AnyProtocol& protocol, const std::deque<std::uint64_t>& path) {
  std::vector<std::string> trace;
  auto state = protocol.make_initial_state();
  for (const std::uint64_t fingerprint : path) {
    const auto& transition = *std::ranges::find(protocol.expand_state(state), fingerprint,
                                                [](const auto& entry) { return compute_fingerprint(entry.state); });
    trace.push_back(protocol.format_action(transition.action));
    state = transition.state;
  }
  return trace;
}

template <typename AnyProtocol>
SearchResult search_protocol(const Options& options) {
  AnyProtocol protocol(options);
  VisitedStates visited(options);
  std::deque worklist{protocol.make_initial_state()};
  visited.insert_state(compute_fingerprint(worklist.front()), 0);
  std::vector<std::uint64_t> fingerprints;
  while (!worklist.empty() && !visited.is_full()) {
    const auto state = options.depth_first ? worklist.back() : worklist.front();
    options.depth_first ? worklist.pop_back() : worklist.pop_front();
    const auto& transitions = protocol.expand_state(state);
    fingerprints.clear();
    for (const auto& transition : transitions) {
      visited.prefetch_slot(fingerprints.emplace_back(compute_fingerprint(transition.state)));
    }
    const std::uint64_t parent = compute_fingerprint(state);
    for (std::size_t index = 0; index < transitions.size(); ++index) {
      if (!visited.insert_state(fingerprints[index], parent)) continue;
      const Violation violation = worklist.emplace_back(transitions[index].state).violation;
      if (violation == Violation::none) continue;
      return {violation, false, visited.get_count(), format_trace(protocol, visited.find_path(fingerprints[index]))};
    }
  }
  return {Violation::none, worklist.empty(), visited.get_count()};
}

}  // namespace

SearchResult search_states(const Options& options) {
  if (options.slice_limit != 0) return search_protocol<SplitProtocol>(options);
  if (options.credit_capacity != 0) return search_protocol<CreditProtocol>(options);
  if (options.rack_count != 0) return search_protocol<RackProtocol>(options);
  if (options.retired_count != 0) return search_protocol<RetirementProtocol>(options);
  if (options.inventory_ballot_limit != 0) return search_protocol<InventoryProtocol>(options);
  if (options.builder_count != 0) return search_protocol<NameIndexProtocol>(options);
  if (options.offload_limit != 0) return search_protocol<OffloadProtocol>(options);
  if (options.fork) return search_protocol<ForkProtocol>(options);
  if (options.revival) return search_protocol<RevivalProtocol>(options);
  if (options.keeper_drains) return search_protocol<KeeperProtocol>(options);
  if (options.images) return search_protocol<OldDiskProtocol>(options);
  if (options.lineage) return search_protocol<LineageProtocol>(options);
  return options.names ? search_protocol<NameProtocol>(options) : search_protocol<Protocol>(options);
}

}  // namespace fhv::model
