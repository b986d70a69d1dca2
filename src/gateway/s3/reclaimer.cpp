#include "gateway/s3/reclaimer.h"

namespace fhv::s3 {
namespace {

constexpr std::uint64_t kRetryDelayMs = 2000;
constexpr int kMaxImmediateStepCount = 256;

}  // namespace

Task<> reclaim_expired_data(VolumeClient& volume) {
  for (int step = 0; step < kMaxImmediateStepCount; ++step) {
    const auto result = co_await bucket::execute_operation(volume, bucket::ReclaimSpace{});
    if (!result || result->reclaim_delay_ms != 0) break;
  }
}

// Reads first, since another gateway may have done the work.
Task<> Reclaimer::reclaim_space(const std::shared_ptr<VolumeClient>& volume) {
  const auto state = co_await bucket::execute_operation(*volume, bucket::GetBucket{});
  if (!state && is_retryable(state.error())) schedule_check(volume, kRetryDelayMs);
  if (!state) co_return;
  if (state->reclaim_delay_ms != 0) co_return observe_result(volume, *state);
  const auto result = co_await bucket::execute_operation(*volume, bucket::ReclaimSpace{});
  if (result) co_return observe_result(volume, *result);
  schedule_check(volume, kRetryDelayMs);
}

void Reclaimer::schedule_check(const std::shared_ptr<VolumeClient>& volume, std::optional<std::uint64_t> delay_ms) {
  Schedule& schedule = schedules_[volume->get_configuration().volume];
  if (!delay_ms) {
    if (get_time() < schedule.next_idle_check) return;
    schedule.next_idle_check = get_time() + std::chrono::milliseconds(bucket::kLeaseMs);
  }
  const Instant deadline = get_time() + std::chrono::milliseconds(delay_ms.value_or(0));
  if (deadline >= schedule.deadline) return;
  schedule.deadline = deadline;
  schedule.changed.notify_all();
  if (!std::exchange(schedule.is_running, true)) scope_.spawn(run_checks(volume, schedule));
}

Task<> Reclaimer::run_checks(std::shared_ptr<VolumeClient> volume, Schedule& schedule) {
  while (schedule.deadline != Instant::max()) {
    if (co_await schedule.changed.wait_until(schedule.deadline)) continue;
    schedule.deadline = Instant::max();
    co_await reclaim_space(volume);
  }
  schedule.is_running = false;
}

void Reclaimer::discard_blob(std::shared_ptr<VolumeClient> volume, bucket::BlobId blob) {
  scope_.spawn(send_release(std::move(volume), bucket::DiscardBlob{blob}));
}

void Reclaimer::release_reader(std::shared_ptr<VolumeClient> volume, bucket::BlobId blob, std::uint64_t reader) {
  scope_.spawn(send_release(std::move(volume), bucket::RenewBlob{blob, reader, /*is_release=*/true}));
}

template <typename Operation>
Task<> Reclaimer::send_release(std::shared_ptr<VolumeClient> volume, Operation operation) {
  auto result = co_await bucket::execute_operation(*volume, operation);
  if (!result && co_await volume->wait_until_attached(10s)) {
    result = co_await bucket::execute_operation(*volume, operation);
  }
  if (result) observe_result(volume, *result);
}

}  // namespace fhv::s3
