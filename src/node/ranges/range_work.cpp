#include "node/ranges/range_work.h"

#include "node/ranges/range_balancer.h"
#include "node/ranges/range_coordinator.h"
#include "node/roles/owner_role.h"

namespace fhv {
namespace {

// Bounds the reads that a stream of mutations causes.
constexpr Duration kMinCheckInterval = 10ms;
// Work that no request waits for, and that cannot proceed, is repeated a few times in an idle bucket, and then rarely.
constexpr Duration kMinIdleRetryDelay = 30s;
constexpr Duration kFrequentRetryDuration = 2min;
constexpr Duration kMaxIdleRetryDelay = 15min;
// Less than any object takes.
constexpr std::uint64_t kMinObjectBytes = 32;

bool may_need_work(Volume& volume) {
  const VolumeProperties& properties = volume.get_configuration().properties;
  if (properties.kind != VolumeKind::bucket || properties.is_kept_whole || is_data_shard(properties)) return false;
  const std::uint64_t shard_size = get_shard_size(properties);
  return is_split(properties) ||
         volume.get_copy().allocated_bytes >=
             std::min(shard_size / 4, kMinObjectBytes * bucket::get_split_object_count(shard_size));
}

}  // namespace

class RangeWork::Workers {
 public:
  explicit Workers(Volume& volume) : volume_(volume) {}

  void record_change() {
    last_change_time_ = get_time();
    notify();
  }

 private:
  void notify() {
    is_notified_ = true;
    if (!std::exchange(is_forwarding_, true)) volume_.spawn(forward_notifications());
  }

  Task<> forward_notifications() {
    for (; std::exchange(is_notified_, false); co_await sleep_for(kMinCheckInterval)) {
      balancer_loop_.notify();
      if (!has_parent(volume_.get_configuration().properties)) coordinator_loop_.notify();
    }
    is_forwarding_ = false;
  }

  // The balancer of a root can request work of the coordinator.
  Task<Result<Progress>> run_balancer_step() {
    const Result<Progress> progress = co_await balancer_.run_step();
    if (progress != Progress::idle && !has_parent(volume_.get_configuration().properties)) coordinator_loop_.notify();
    co_return postpone_if_idle(progress, balancer_.has_urgent_work());
  }

  Task<Result<Progress>> run_coordinator_step() {
    const Result<Progress> progress = co_await coordinator_.run_step();
    co_return postpone_if_idle(progress, coordinator_.has_urgent_work());
  }

  Result<Progress> postpone_if_idle(Result<Progress> progress, bool is_urgent) {
    if (progress == Progress::advanced) last_change_time_ = get_time();
    const Duration idle_time = get_time() - last_change_time_;
    if (progress == Progress::idle || is_urgent || idle_time < kMinIdleRetryDelay) return progress;
    if (!std::exchange(is_retry_scheduled_, true))
      volume_.spawn(notify_after(idle_time < kFrequentRetryDuration ? idle_time : kMaxIdleRetryDelay));
    return Progress::idle;
  }

  Task<> notify_after(Duration delay) {
    co_await sleep_for(delay);
    is_retry_scheduled_ = false;
    notify();
  }

  Volume& volume_;
  Instant last_change_time_;
  bool is_retry_scheduled_ = false;
  bool is_notified_ = false;
  bool is_forwarding_ = false;
  LocalVolume range_{volume_};
  LocalVolume root_{volume_};
  bucket::RangeBalancer balancer_{range_, [this](std::string_view step) { volume_.get_node().observe_step(step); }};
  bucket::RangeCoordinator coordinator_{volume_.get_node().transport, root_};
  StepLoop balancer_loop_{volume_, "the transfer of keys", [this] { return run_balancer_step(); }};
  StepLoop coordinator_loop_{volume_, "the work on its range shards", [this] { return run_coordinator_step(); }};
};

RangeWork::RangeWork(Volume& volume) : volume_(volume) {}
RangeWork::~RangeWork() = default;

void RangeWork::notify_change() {
  if (!workers_ && may_need_work(volume_)) workers_ = std::make_unique<Workers>(volume_);
  if (workers_) workers_->record_change();
}

}  // namespace fhv
