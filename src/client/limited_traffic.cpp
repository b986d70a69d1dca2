#include "client/limited_traffic.h"

namespace fhv {
namespace {

constexpr std::size_t kMinRequestBytes = 8 * kKiB;  // Bounds the count of requests too.
constexpr std::size_t kGuaranteedVolumeBytes = 256 * kKiB;
constexpr std::size_t kMaxVolumeBytes = 8 * kMiB;
constexpr std::size_t kMaxPipelinedNodeBytes = 32 * kMiB;  // Above it, each volume has one request at a time.
constexpr std::size_t kMaxNodeBytes = 96 * kMiB;

}  // namespace

LimitedTraffic::Request::Request(LimitedTraffic& traffic, const std::string& node_name, VolumeId volume,
                                 std::size_t byte_count)
    : node_(traffic.nodes_[node_name]),
      volume_id_(volume),
      volume_(node_.volumes[volume]),
      byte_count_(std::max(byte_count, kMinRequestBytes)),
      waiter_(volume_.waiters.emplace(volume_.waiters.end())) {}

LimitedTraffic::Request::~Request() {
  if (waiter_) {
    volume_.waiters.erase(*waiter_);
  } else {
    volume_.byte_count -= byte_count_;
    node_.byte_count -= byte_count_;
  }
  if (volume_.byte_count == 0 && volume_.waiters.empty()) node_.volumes.erase(volume_id_);
  for (auto& [id, volume] : node_.volumes) {
    if (!volume.waiters.empty()) volume.waiters.front().notify_all();
  }
}

Task<> LimitedTraffic::Request::wait_for_admission() {
  const auto waiter = waiter_.value();
  while (waiter != volume_.waiters.begin() || !can_send()) co_await waiter->wait();
  volume_.waiters.pop_front();
  waiter_.reset();
  volume_.byte_count += byte_count_;
  node_.byte_count += byte_count_;
  if (!volume_.waiters.empty()) volume_.waiters.front().notify_all();
}

bool LimitedTraffic::Request::can_send() const {
  const std::size_t volume_bytes = volume_.byte_count + byte_count_, node_bytes = node_.byte_count + byte_count_;
  if (volume_bytes <= kGuaranteedVolumeBytes || node_.byte_count == 0) return true;
  if (volume_.byte_count == 0) return node_bytes <= kMaxNodeBytes;
  return volume_bytes <= kMaxVolumeBytes && node_bytes <= kMaxPipelinedNodeBytes;
}

}  // namespace fhv
