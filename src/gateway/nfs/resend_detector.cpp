#include "gateway/nfs/resend_detector.h"

#include <bit>

namespace fhv::file {
namespace {

// A connection can carry resends until it has been idle this long, in total and after its first call.
constexpr Duration kResendPeriod = 5s;
constexpr std::size_t kMaxRefusalCount = kMaxSlotCount;
// Linux's limit on the unanswered calls of a connection.
constexpr std::uint32_t kMaxBacklogCallCount = 65536;

// A client counts in either byte order.
bool is_shortly_before(std::uint32_t xid, std::uint32_t later_xid) {
  return later_xid - xid < kMaxBacklogCallCount || std::byteswap(later_xid) - std::byteswap(xid) < kMaxBacklogCallCount;
}

}  // namespace

ResendDetector::Arrival ResendDetector::record_arrival(std::uint64_t number, std::uint32_t xid) {
  const Arrival arrival{number, xid, call_count_, is_in_resend_period()};
  if (call_count_ == 0) first_xid_ = xid;
  ++call_count_;
  return arrival;
}

ResendDetector::Verdict ResendDetector::classify_mutation(const Arrival& call, VolumeId tree) {
  const TreeEvidence evidence = has_position(tree) ? trees_.at(tree) : TreeEvidence{};
  // Linux shares one connection between its mounts, so an earlier mount's resend can follow a mount.
  const bool follows_mount =
      evidence.mount_xid && call.index >= evidence.mount_index && !is_shortly_before(call.xid, *evidence.mount_xid);
  if (call.is_in_resend_period && !follows_mount) possible_resends_.insert(call.number);
  if (possible_resends_.contains(call.number)) return {.may_be_resend = true};
  if (!follows_mount) {
    if (is_shortly_before(call.xid, first_xid_)) return {.may_be_resend = true};
    if (is_shortly_before(first_xid_, call.xid))
      return {.may_be_resend = aliases_.size() >= kMaxRefusalCount, .needs_alias = true};
  }
  return {.first_use_bound = call.index >= evidence.position_index ? evidence.position : HistoryPosition{}};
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

void ResendDetector::record_alias(std::uint64_t content_hash, RequestAlias alias) {
  aliases_.emplace(content_hash, alias);
}

std::optional<RequestAlias> ResendDetector::take_alias(std::uint64_t content_hash) {
  const auto entry = aliases_.extract(content_hash);
  return entry ? std::optional(entry.mapped()) : std::nullopt;
}

void ResendDetector::record_empty_input() {
  for (auto& [tree, evidence] : trees_) {
    evidence.position_index = std::min(evidence.position_index, call_count_);
    if (evidence.mount_xid) evidence.mount_index = std::min(evidence.mount_index, call_count_);
  }
  evictable_refusal_count_ = refusals_.size();
  needs_empty_input_ = false;
}

bool ResendDetector::is_in_resend_period() const { return idle_time_ < kResendPeriod && call_count_ < kMaxSlotCount; }

void ResendDetector::record_idle_time(Duration duration) {
  if (call_count_ > 0) idle_time_ += duration;
}

}  // namespace fhv::file
