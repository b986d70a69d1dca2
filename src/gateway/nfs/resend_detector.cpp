#include "gateway/nfs/resend_detector.h"

#include <bit>

namespace fhv::file {
namespace {

constexpr std::size_t kMaxRefusalCount = kMaxSlotCount;
// Linux's limit on the unanswered calls of a connection.
constexpr std::uint32_t kMaxBacklogCallCount = 65536;

// A client counts in either byte order.
bool is_shortly_before(std::uint32_t xid, std::uint32_t later_xid) {
  return later_xid - xid < kMaxBacklogCallCount || std::byteswap(later_xid) - std::byteswap(xid) < kMaxBacklogCallCount;
}

}  // namespace

ResendDetector::Arrival ResendDetector::record_arrival(std::uint64_t number, std::uint32_t xid) {
  const Arrival arrival{number, xid, call_count_};
  if (call_count_ == 0) first_xid_ = xid;
  ++call_count_;
  return arrival;
}

HistoryPosition ResendDetector::find_first_use_bound(const Arrival& call, VolumeId tree) {
  if (possible_resends_.contains(call.number)) return {};
  if (!follows_mount(call, tree)) {
    if (call.index < kMaxSlotCount) possible_resends_.insert(call.number);
    // The first call can be the resend of one that waited for a detached tree, with an id far below the other resends'.
    if (call.index < kMaxBacklogCallCount) return {};
    if (is_shortly_before(call.xid, first_xid_) || is_shortly_before(first_xid_, call.xid)) return {};
  }
  const auto evidence = trees_.find(tree);
  if (evidence == trees_.end() || call.index < evidence->second.position_index) return {};
  return evidence->second.position;
}

bool ResendDetector::record_possible_resend(std::uint64_t number) {
  possible_resends_.insert(number);
  return possible_resends_.size() <= kMaxSlotCount + kMaxBacklogCallCount;
}

bool ResendDetector::follows_mount(const Arrival& call, VolumeId tree) const {
  const auto entry = trees_.find(tree);
  if (entry == trees_.end()) return false;
  const TreeEvidence& evidence = entry->second;
  // Linux shares one connection between its mounts, so an earlier mount's resend can follow a mount.
  return evidence.mount_xid && call.index >= evidence.mount_index && !is_shortly_before(call.xid, *evidence.mount_xid);
}

void ResendDetector::record_position(VolumeId tree, HistoryPosition position) {
  needs_empty_input_ |= trees_.try_emplace(tree, TreeEvidence{position}).second;
}

void ResendDetector::record_mount(VolumeId tree, std::uint32_t xid) {
  std::optional<std::uint32_t>& mount_xid = trees_.at(tree).mount_xid;
  if (mount_xid) return;
  mount_xid = xid;
  needs_empty_input_ = true;
}

bool ResendDetector::record_refusal(std::uint64_t number, int error_number) {
  if (refusals_.size() == kMaxRefusalCount) {
    if (evictable_refusal_count_ == 0) return false;
    --evictable_refusal_count_;
    refusals_.erase(refusal_order_.front());
    refusal_order_.pop_front();
  }
  if (refusals_.emplace(number, error_number).second) refusal_order_.push_back(number);
  needs_empty_input_ = true;
  return true;
}

std::optional<int> ResendDetector::find_refusal(std::uint64_t number) const {
  const auto refusal = refusals_.find(number);
  return refusal == refusals_.end() ? std::nullopt : std::optional(refusal->second);
}

void ResendDetector::record_empty_input() {
  for (auto& [tree, evidence] : trees_) {
    evidence.position_index = std::min(evidence.position_index, call_count_);
    if (evidence.mount_xid) evidence.mount_index = std::min(evidence.mount_index, call_count_);
  }
  evictable_refusal_count_ = refusals_.size();
  needs_empty_input_ = false;
}

}  // namespace fhv::file
