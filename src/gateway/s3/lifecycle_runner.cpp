#include "gateway/s3/lifecycle_runner.h"

#include "base/metrics.h"
#include "client/bucket_settings.h"
#include "volume/bucket/lifecycle_rules.h"

namespace fhv::s3 {
namespace {

constexpr std::uint64_t kMaxDelayMs = 3'600'000;
constexpr std::size_t kMaxActiveStepCount = 8;
// The pause after a step, in units of its duration. A pass thus takes at most a fifth of its owner's time.
constexpr int kPauseFactor = 4;
constexpr Duration kMaxPause = 1s;
constexpr Duration kRetryDelay = 2s;
constexpr int kMaxFailureCount = 30;

using StepResult = Result<bucket::ClientResult<bucket::ApplyLifecycle::Reply>>;

// A range shard can have missed a change of the settings or a suspension, so the root confirms both for each step.
// `known_epoch` is updated to the root's, and only spares the next call a transfer of the settings.
Task<StepResult> send_step(const bucket::BucketRange& range, std::uint64_t runner, bucket::SettingsEpoch& known_epoch) {
  // However long the step is delayed, it then expires only what was due while its rules were in force.
  const bucket::ApplyLifecycle command{runner, get_unix_milliseconds()};
  if (!has_parent(range.volume->get_configuration().properties))
    co_return co_await bucket::execute_operation(*range.volume, command);
  FHV_TRY_VALUE(co_return, settings, co_await bucket::run_operation(*range.root, bucket::GetSettings{known_epoch}));
  known_epoch = settings.epoch;
  if (const VolumeProperties& properties = range.root->get_configuration().properties; properties.is_suspended)
    co_return make_error(ErrorCode::permission_denied, "the tenant of bucket '{}' is suspended", properties.name);
  StepResult result =
      co_await bucket::execute_operation(*range.volume, command, {}, std::nullopt, nullptr, settings.epoch);
  if (result && result->outcome == bucket::Outcome::settings_differ)
    FHV_TRY(co_return, co_await bucket::copy_settings(*range.root, *range.volume));
  co_return result;
}

}  // namespace

void LifecycleRunner::schedule_pass(const bucket::BucketRange& range, std::uint64_t delay_ms) {
  if (delay_ms > kMaxDelayMs) return;
  const auto [entry, is_new] = schedules_.try_emplace(range.get_id());
  Schedule& schedule = entry->second;
  schedule.deadline = std::min(schedule.deadline, get_time() + std::chrono::milliseconds(delay_ms));
  schedule.changed.notify_all();
  if (is_new) scope_.spawn(run_steps(range, schedule));
}

Task<> LifecycleRunner::start_passes(std::shared_ptr<VolumeClient> root) {
  // NOLINTNEXTLINE(*-capturing-lambda-coroutines): the closure outlives its tasks.
  const bucket::RangeVisitor schedule_range = [&](std::uint32_t, VolumeClient& range) -> Task<Status> {
    schedule_pass({root, &range}, 0);
    co_return Status();
  };
  std::ignore = co_await bucket::visit_ranges(*root, schedule_range);
}

// After a failure, the next scan finds the range.
Task<> LifecycleRunner::start_pass(std::shared_ptr<VolumeClient> root, std::uint32_t index) {
  if (const auto range = co_await bucket::open_bucket_shard(*root, index)) schedule_pass({root, range->get()}, 0);
}

void LifecycleRunner::resume_rules(const std::shared_ptr<VolumeClient>& root) {
  if (resuming_roots_.insert(root->get_configuration().volume).second) scope_.spawn(run_resumption(root));
}

// After a failure, the next write tries again.
Task<> LifecycleRunner::run_resumption(std::shared_ptr<VolumeClient> root) {
  const bucket::PutSetting removal{{std::string(bucket::kLifecyclePauseSetting)}};
  if (co_await bucket::run_operation(*root, removal) && co_await bucket::publish_settings(*root))
    co_await start_passes(root);
  resuming_roots_.erase(root->get_configuration().volume);
}

Task<> LifecycleRunner::run_steps(bucket::BucketRange range, Schedule& schedule) {
  static Metric& expired_count = get_metric(MetricType::counter, "fhv_s3_expirations_total",
                                            "Objects, versions and uploads that lifecycle rules have expired");
  bucket::SettingsEpoch known_epoch;
  for (int failure_count = 0; schedule.deadline != Instant::max();) {
    if (co_await schedule.changed.wait_until(schedule.deadline)) continue;
    while (active_step_count_ == kMaxActiveStepCount) co_await step_ended_.wait();
    schedule.deadline = Instant::max();
    active_step_count_ += 1;
    const Instant start_time = get_time();
    const StepResult result = co_await send_step(range, id_, known_epoch);
    const Duration pause = std::min(kPauseFactor * (get_time() - start_time), kMaxPause);
    active_step_count_ -= 1;
    step_ended_.notify_one();
    if (result && result->outcome == bucket::Outcome::ok) {
      failure_count = 0;
      expired_count += result->reply.expired_count;
      reclaimer_.observe_result(range, *result);
      for (const std::uint32_t index : result->reply.recipients) scope_.spawn(start_pass(range.root, index));
      co_await sleep_for(pause);
      if (result->reply.delay_ms) schedule_pass(range, *result->reply.delay_ms);
    } else if ((result || result.error().code != ErrorCode::not_found) && ++failure_count < kMaxFailureCount) {
      schedule_pass(range, kRetryDelay / 1ms);
    }
  }
  schedules_.erase(range.get_id());
}

}  // namespace fhv::s3
